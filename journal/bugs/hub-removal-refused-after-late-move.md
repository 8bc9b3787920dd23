# A hub could not be removed after a tower had missed its move

Found by a model that tested the operator's procedures. The tower returned and confirmed the move, but each push without the hub was refused.

**Cause.** The old hub lists a moving tower until the next push, and reported itself drained only without any tower. That push was the refused one.

**Fix.** A machine's report ignores departing towers. The command instead requires that they have confirmed the running settings, and then waits
until every earlier report has expired, because a tower may have uploaded a delta just before it left.

**Cost.** Such a removal takes 20 s longer. The command of 0.4.0 does not make that check, so use the new one with upgraded hubs.

**Test.** `test_a_hub_is_removed_once_a_tower_that_missed_its_move_has_confirmed_it` in tests/settings/test_push.py.
