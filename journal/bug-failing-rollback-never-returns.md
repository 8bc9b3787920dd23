# A `rollback` whose attempts failed slowly did not return

Found by a model that tested the fixes to the core. The core had lost a blob of the target, and its hub did not respond.
The command printed nothing for minutes.

**Cause.** Each attempt failed after its call had timed out, so its error reached nobody. [The answer that a rollback is
in progress](bug-slow-rollback-fails-and-commits.md) renewed the deadline.

**Fix.** While a later attempt runs, a repeated call gets the error of the failed one, which does not renew the
deadline.

If the last call times out, the client adds the site's last answer to its error.

**Cost.** If an attempt fails and the next takes over 30 s, the command fails although the rollback may commit.

**Test.** `tests/core/release/test_operator_calls.py`
