# An old backup or disk pinned a generation again

Found by a model that tested the recovery, by reading the code. After more than 16 later `unpin` commands, the return of an old
state undid an `unpin`.

**Cause.** A release keeps the subjects of only 16 `unpin` commands. Without its subject, an `unpin` was older than the old state's `pin`.

**Fix.** A release also records the newest `unpin` that it has dropped and, for each span between two skips of numbers, the sequence up
to which it has seen all pins. An older pin inside such a range that the release lacks was unpinned. The newest dropped `unpin` alone
would not do: it would also discard a pin that the core had lost, and with it a generation.

**Cost.** Up to nine more subjects in a release, in the existing field. A pin from before the last eight such spans with a `pin` or `unpin`,
or from a span that ended before this version, can still return after 16 further `unpin` commands. A release of bounded size must forget
something, and an extra pin loses nothing.

**Test.** `tests/core/recovery/test_forgotten_unpins.py`. Its `xfail` shows the remainder.
