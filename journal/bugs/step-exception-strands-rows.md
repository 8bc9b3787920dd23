# An exception in a step left rows without a decision

Found by a model that read the tower's code. It was not seen on daemons.

**Cause.** The step's timer is set at its end. Over 1 MiB of fallbacks for one connection, about 1,000 rows of 255
classes, raised an exception before that.

**Fix.** Records are split into frames, and a failed step sets its timer and keeps the polls that it has not run.

**Cost.** None.

**Test.** The last two tests of `tests/tower/decisions/test_client_connections.py`.
