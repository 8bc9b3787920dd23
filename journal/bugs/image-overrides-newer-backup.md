# A fleet that booted from images ignored the newer commands of its backup

Found by a model that tested the fix of [an older command undoing a later one](older-command-undid-a-later-one.md), which had caused it.
The core and the hubs booted from block-level images, and `restore` exited with 0 without the backup's later `pause`. A later `rollback` was lost likewise.

**Cause.** The recovery before a restore raised all commands of the core's epoch above the backup's. That is right for a rebuilt fleet. An image with its watermark
continues its old epoch, so its commands counted as recent although the backup had replaced them.

**Fix.** The recovery raises them only if the core's head lacks the backup's fleet token. Otherwise the commands' times decide, which also keeps a command issued after the boot.

**Open.** An image from before the first `publish` has no token, and counts as a rebuilt fleet. Pins have no times, so the backup's win over one issued after the boot.

**Cost.** None.

**Test.** `test_backup_overrides_only_the_older_commands_of_a_fleet_that_boots_from_images`.
