# The commands of an image from before the first `publish` overrode a backup's

Found by a model testing the core. The core and the hubs booted from such an image, and `restore` exited with 0 without the backup's later `pause`.

**Cause.** `restore` [told an image from a rebuilt fleet](image-overrides-newer-backup.md) by the token of the first import, which this image lacks.

**Fix.** The fleet's first recovery, which precedes every command, draws `Release.origin_token`, and later ones keep it. A backup with the core's token is from the same fleet.
The import's token could not be drawn earlier instead: it must differ if such an image publishes generation 1 again.

**No fix is possible** for two epochs that have run on disjoint hubs after an `exclude`, with a loss or a reboot of the core in between. No message passes from either epoch to the other, so both orders leave
the same bytes on every node, except for the clocks' readings. A counter in the operator's directory would order only the commands of one operator's machine. An expected failure in `test_command_order.py` shows a clock step between them.

**Cost.** Five bytes in each release.

**Test.** `test_pause_of_a_backup_overrides_the_older_command_of_an_image` in `tests/core/recovery/test_command_order.py`.
