# A `rollback` whose attempts failed slowly did not return

Found by a model that tested the fixes to the core. The core had lost a blob of the target, and its hub did not respond.
The command printed nothing for minutes.

**Cause.** Each attempt failed after its call had timed out, so its error reached nobody. [The answer that a rollback is
in progress](slow-rollback-fails-and-commits.md) renewed the deadline.

**Fix.** After three attempts that each failed after more than 2 s, the leader starts no other, and refuses the request with the
last error. The first fix answered with the error while another attempt ran. A model that tested it showed that one transient error
then made the command fail, although the rollback committed later.

**Cost.** Three transient errors fail a rollback, which must then be repeated.

**Test.** `tests/core/release/test_operator_calls.py`
