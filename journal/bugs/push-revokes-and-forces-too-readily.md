# A push revoked deleted towers unasked, and forced a move on a new watermark

Found by a model testing the fleet's commands, on real daemons.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A tower's entry was lost in an edit, pushed, put back and pushed again. Both pushes exited with 0 and named no tower, but it never got another generation | A push [revokes each node that it removes](revoked-keys-still-work.md), and a new key needs a visit. A truncated file would have done that to thousands | The push is refused until `fleet remove-tower` or `--force` confirms it |
| After a refused `--force`, the operator added the `watermark_directory` that the error named. The move was forced, and the tower's image served an older generation | The check read only the new fleet file | The running settings must have the watermark too |

Leaving a deleted tower unrevoked was rejected, because its key would work again once the ID is reused. Hubs are still revoked unasked; their removal has checks of its own.

**Cost.** Deleting towers by hand needs `--force`. An image from before the watermark's installation can still go back after a forced move; the command cannot know an image's age.

**Tests.** `tests/admin/test_push_checks.py`, `tests/settings/test_moves.py`.
