# A large request at an activation made another caller late

Found by the test of client isolation, which failed once on an overloaded host. A row waited for two model calls of
another client instead of one, and was labelled a fallback.

**Cause.** An activation sets the timer for a step. If an idle connection became readable in the same loop iteration,
its callback and the timer each made a model call before any other request was read. The test reached that state only if
a stall had ended the polling of its connection.

**Fix.** The reader leaves its rows to the timer while that step is pending.

**Cost.** None: the step runs in the same or the next loop iteration.

**Test.** `tests/tower/decisions/test_client_isolation.py`, now also with an idle connection. It passes with random
stalls of the event loop
