# A saturated leader lost its towers, and then its lease

Found by a model that measured the core with 500 simulated hubs. The other site took over during an import, without a fault and without a failed heartbeat.

**Cause.** Reports waited in the leader's own queue for longer than the disconnect timeout. It then called the machines that seemed silent, which added load, and
the follower heard from more than twice as many towers.

**Fix.** A site adds the wait of its oldest queued report to each interval of that timeout. [core-event-loop.md](../core-event-loop.md) has the other changes.

**Cost.** A saturated site notices a lost node later, by five times its delay.

**Test.** `test_saturated_site_keeps_the_nodes_whose_reports_it_delays_and_asks_for_fewer_changes` in `tests/telemetry/test_large_fleet.py`.
