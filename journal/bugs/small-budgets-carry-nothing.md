# Small, valid budgets carried no delta, rollback or relayed batch

Found by models that tested deltas, towers and the core. At 0.15 Mbps an upload restarted forever. Two towers on 0.16
Mbps got no rollback. With 20 Mbps between the sites, no batch passed the follower.

**Cause.** The hub dropped an upload after 20 s without a whole chunk, which took 35 s. Heartbeats, the smallest
exchanges, took all control bytes. Relayed chunks had the size for the hub's link only.

**Fix.** A hub keeps uploads and calls while the tower's heartbeats report a transfer, for up to 30 minutes without
progress. A timeout from the budget was rejected: the link can be slower, and a download can be ahead in the queue.
While a control call waits, heartbeats get half of the control share, and control calls are served in order. A relayed
chunk fits both links. Refusing such budgets would have stopped existing fleets at their upgrade.

**Cost.** An abandoned upload holds its slot while its tower transfers something else. Below about 0.15 Mbps, credit is
renewed less often.

**Test.** `tests/hub/deltas/test_slow_routes.py`, `tests/link/datagram/test_small_links.py`,
`test_relayed_chunk_fits_the_budget_between_the_sites`.
