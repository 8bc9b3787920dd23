# The core awaited a removed hub, and confirmed nothing

Found in simulation seed 6694, and in two forms on daemons by a model testing the core.

| Case | Cause | Fix |
| --- | --- | --- |
| Of three hubs, one is down and another is retired | The set changed only after the push. That needs a write quorum of the old set, and the core can no longer call the removed hub | The confirmation before the push changes the set, and returns once the hubs store the new one. A running hub that is discarded gets the same treatment if the quorum needs it |
| Of two hubs, one is destroyed and removed, and the other is rebuilt | An emptied hub counted only once every member had answered. Both its refill and the change of the set waited for the removed one | Members that the fleet file no longer lists are not awaited. The others must still be half of the set |

**Rejected.** A refill without any condition. An emptied hub may have lost the promise of a second core. With three hubs, the replaced core would refill it, and confirm
commands with that hub and the unfenced one. So a rebuilt hub still waits while another listed one is down and no write quorum is left; `exclude` ends that.

**Cost.** If no push follows, the hub stays out of the set for 5 minutes. Only the leader remembers that. After a failover in the seconds before the push, the hub can join again,
and if the quorum then needs it, commands wait for the absent hub or for `exclude`.

**Test.** In `tests/core/quorum/test_hub_sets.py`: `test_removal_keeps_the_quorum_while_another_hub_is_down`, and `test_removed_hub_does_not_delay_the_refill_of_a_rebuilt_one`,
which scripts the seed's case. `tests/settings/test_push.py` has the discarded hub.
