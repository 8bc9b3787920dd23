# `export` failed at a restart of the core, and `restore` gave up during its recovery

Found by models that recorded the fleet under faults and tested the operator's tools.

**Cause.** The downloads ran outside the client's retry loop. `restore` treated suspended commits like an unreachable
core.

**Fix.** Each download runs in the retry loop, and resumes. `restore` waits while the leader reports a suspension, and
prints it.

**Cost.** None.

**Test.** `tests/core/store/test_disk_faults.py`.
