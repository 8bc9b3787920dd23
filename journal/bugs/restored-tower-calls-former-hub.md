# A tower that is restored from before its move never finds its hub

Found by a model that tested the operator's procedures. The image has the old hub's settings. That hub no longer lists the tower, which stays `not_ready`.

**Cause.** A tower knows and calls only its own hub, and a former hub forwards the new settings only until the tower has confirmed them.

**Options.** Only a former hub can tell the tower, and an image can have any age.

| Option | Why not |
| --- | --- |
| The hub keeps every tower that it ever had | Each would keep a share of its access budget, and its new hub's package |
| The refusal of the key exchange carries the package | The tower cannot reserve budget for a response of unknown size |
| The refusal names the new hub's addresses | The tower would have to trust machines that its signed settings do not list |
| **The hub asks the core for the package of a tower that it has refused** | Chosen. It then admits that tower for 60 s, to the settings calls alone |

The core returns nothing for a tower whose move is unconfirmed, because that would bypass the wait for the former hub's record. A tower whose generation polls
fail now asks for settings itself. One whose former hubs are all removed still needs a copy of the fleet file.

**Tests.** `test_a_tower_that_is_restored_from_before_its_move_finds_its_hub` in tests/settings/test_push.py, and the last two of tests/settings/test_moves.py.
