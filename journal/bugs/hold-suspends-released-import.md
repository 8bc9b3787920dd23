# A hold suspended the checks of the released import

Found by a model testing releases. After `publish A` and `publish B --hold`, the other towers served a bad A for the whole hold, with no trial, no
validation and no warning.

**Cause.** The core followed one trial, and the deferred validation waited for any later import.

**Fix.** `ReleasedTrial` evaluates A on the towers that still run it, and the validation waits only for a later import that all towers have. If A
fails, B becomes the `interrupted_import` and starts again, unless it has kept a part of A. A failure of A's copy now rejects A too.

**Rejected.** Letting B wait for A's verdict. A `fleet` stage without traffic never ends, and a pause after B's commit would still suspend A.

**Cost.** A second evaluation during the overlap. It is not saved, so a restart begins it again. One remaining tower gives no verdict.

**Tests.** `tests/core/release/test_released_trial.py`.
