# A retried promote was not in the audit log

Found by a model testing releases. The leader crashed between the commit and its event, and the retry exited with 0 without one.

**Cause.** `promote` and `rollback --shadow` returned a repeated request's result before they logged.

**Fix.** Both log every result.

**Cost.** A retry can log a second event.

**Tests.** `tests/core/release/test_admission.py`.
