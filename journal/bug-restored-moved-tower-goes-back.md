# A re-homed tower that was restored from an image served an older generation

Found by a model that tested restores. A tower moved to another hub, served generation 2 there, and was restored from an image
from before the move. It served generation 1 until it had downloaded generation 2.

**Cause.** The former hub lists a moving tower until a later push, so it kept its activation record. It compared that record's
`rehome_count` only with the one that the tower sent, and the restored tower sent the old one.

**Fix.** A machine withholds and deletes a record whose count is below that in its own settings. The deletion also covers a move
that is reverted. The tower then takes its bound from a release that the core has confirmed, or from its new hub.

**Open.** If an operator moves a tower by copying a fleet file while the former hub receives no push, that hub cannot know of the move.
The restored tower and that hub then hold the files of a fleet in which it never moved, and it serves the older generation.

**Cost.** A tower that reboots without a watermark during its move needs the core, also at its former hub.

**Test.** `tests/tower/generations/test_restore_after_move.py`. An expected failure there shows the open case.
