# An old backup or disk pinned a generation again

Found by a model that tested the recovery, by reading the code. After more than 16 later `unpin` commands, the return of an old
state undid an `unpin`.

**Cause.** A release keeps the subjects of only 16 `unpin` commands. Without its subject, an `unpin` was older than the old state's `pin`.

**Fix.** A release also records the newest `unpin` that it has dropped and, for each span between two skips of numbers, the sequence up
to which it has seen all pins. An older pin inside such a range that the release lacks was unpinned. The newest dropped `unpin` alone
would not do: it would also discard a pin that the core had lost, and with it a generation.

That first version kept only the last eight ranges, so a pin from before them could still return. Now a release keeps every range, and the
subjects of 256 `unpin` commands.

Keeping every subject would be simpler, but each takes about 20 bytes of every release that a tower downloads, and the tower link refuses a
message above 256 KiB. A daily `pin` and `unpin` would add 7 KB a year. A range is added only by a recovery that a `pin` or an `unpin` follows.

**Cost.** Up to 5 KB in a release, and 30 bytes per range. A pin can still return if the core never saw it, and later pinned and unpinned the same generation, before 256 other `unpin` commands.
An extra pin loses nothing.

**Test.** `tests/core/recovery/test_forgotten_unpins.py` and `test_merge.py`.
