# The skip after a reboot was mistaken for a loss, and for elapsed generations

To make restored machine images safe, the core skipped numbers at every reboot. A model that tested that found all but the last of these, which was found by reading.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A reboot between a recovery and `restore` ended `commands_lost`, and the hold of deltas for a lost pin | The skip overwrote the record of the last loss | The state keeps that record and its first number. A skip without watermarks keeps them while the loss awaits `restore` |
| `restore` omitted a generation that was the canary at the reboot | The record took it for a lost branch | The record names the head |
| Restored generations expired at the next commit | Their expiry was a number below the skip | Each skip moves it |
| Saved deltas got the minimum weight | The skipped numbers counted as staleness | Hubs leave out the last skip |
| After the restore of an image, a few commands hid the confirmed rollback of an absent hub | The skip kept the release's sequence, so that a higher one would show the loss, but each release raises it | The sequence jumps, and all hubs count as excluded, so their commands are compared |
| While deltas were held, a reboot would have held all new ones too | The hold ended at the new `min_generation` | It ends at the first number after the loss |

One harm had no small fix: after a jump, hubs refuse the towers' fresh deltas as stale, for as long as the trial of the next generation lasts. Counting staleness in commits would
change the vote of hubs in a mixed fleet. That is a harm of plain use, whereas the old bug needs a restored watermark, which the documents forbid. **So the skip at a reboot
with intact watermarks was undone.** The fixes above stay, because a core without watermarks, and `exclude` after a reboot, still skip.

**Cost.** One more field in the state. A delta that waits
across two skips still gets the minimum weight.

**Test.** The tests that call `reboot_core` in `tests/core/recovery/test_reboot.py`, and `test_hub_that_returns_after_the_skip_restores_the_commands_that_the_image_lacks` in `test_numbering.py`.
