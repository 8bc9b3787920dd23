# Ordinary fleet changes stranded a tower

Found by models testing the operator's commands and the standby.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A tower that was moved, removed and added again needed the core after every reboot | It started at `rehome_count` 0, and the core's registry kept the old count, so hubs deleted its records | A push raises each count above the registry's. That also repairs existing fleets, from any copy of the directory |
| A tower that booted from an old image while a later move was open never got settings | The core refused the referral until the tower confirmed the move | The core refers it once two machines of each forwarding hub have confirmed the move, and the referring hub commits the move first |
| A tower that awaited its move took no rollback | Its home hub refused the activation, because it would delete the record | The home hub accepts it. A deleted record gives no bound, so the tower cannot go back. A guest is still refused |

`retire-hub` now also waits for a moving tower whose last contact is the hub as its former standby. For the tower with a full disk, see
[unproven-settings-confirmed.md](unproven-settings-confirmed.md).

**Cost.** None. A referral with an open move waits while one of those hubs is down. A tower whose move has failed its trial still activates nothing until a trial passes,
because its new hub may hold a record that a later activation would not raise.

**Test.** `test_tower_with_a_reused_id_continues_above_the_registered_count` in `tests/admin/test_push_checks.py`,
`test_tower_from_before_its_last_move_is_referred_once_its_open_move_is_committed` in `tests/settings/test_moves.py`, and
`test_tower_that_awaits_its_move_takes_a_rollback_at_its_home_hub` in `tests/tower/generations/test_pushed_moves.py`.
