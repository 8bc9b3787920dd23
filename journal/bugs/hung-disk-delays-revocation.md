# A node whose disk hung did not apply a revocation

Found by a model that recorded clients' requests, on real daemons. With one hub machine's file system frozen, `fleet revoke --push` exited with 2,
and that machine still answered the revoked tower's escalations 50 s later.

**Cause.** The store wrote new settings before it applied their revocations. The write held the installation lock and blocked the polling task, so later revocations waited too.

**Fix.** No revocation waits for a write. Those of a verified package or statement apply before the lock is taken, and the next write stores them.
While the lock is held, a second task polls for newer settings and applies only their revocations. Verification has its own thread, because a hung disk can occupy all others.
The node still confirms no version that it has not stored.

**Cost.** One idle thread on a node that has received settings. A package that arrives during a write is downloaded twice. A core node applies the revocations of a hub's package at once, not with its own.

**Test.** `tests/settings/test_hung_disk.py`.
