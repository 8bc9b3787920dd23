# A push removed a hub with unfolded deltas

Found by a model that followed up leads on hubs and towers. After a hub's tower was moved and the hub's entry deleted, its
acknowledged deltas were never folded.

A model that tested the operator's commands found that one push that moved the towers and removed their hub also stranded them,
because only the old hub can deliver a move.

**Cause.** Nothing checked. A page only told the operator to watch a gauge.

**Fix.** In its settings poll, a hub machine tells the core when its hub has no tower and its current verdict table has no open
delta. An acknowledged delta is on two machines, so two such reports prove that none is left, and without towers none can arrive.
A push that drops two machines of a hub needs those reports and a core that is not recovering. `--discard-hub` removes a destroyed
hub. Telemetry was not used: it has 0 both for no deltas and for a machine that does not know.

**Cost.** Moving the towers and removing the hub take two pushes. The poll has one more optional field, and the core one more
method. Machines of earlier releases never report, so their hub needs the flag.

**Limit.** A removal does not revoke the machines' certificates. Nodes refuse them because the fleet file lacks their IDs, so run `revoke`
before another machine gets one of those IDs.

**Test.** `test_a_hub_is_removed_only_without_towers_and_unfolded_deltas` in tests/settings/test_push.py.
