# A surge, two outages or discarded labels rejected a healthy import

Found by a model testing releases. Bursts on two towers rejected an import with the same tower model. So did two outages of a hub, and wrong labels
from before a rollback.

**Cause.** The checks compared shares under different loads. Their guard against a stall read the last interval and the sum of all earlier ones, which
any two events pass. The deferred validation read queued samples of any age.

**Fix.** A deadline check restarts after each interval that a surge or an outage explains. An unchanged tower model has no checks of its own. The
deferred validation skips the samples from before the rollback.

The request rate alone was too weak a rule: it excused a model that escalates 2.6 times as many rows, and any model that is too slow only at the daily
peak. So the replay also times both models, and a surge that the baseline would have carried excuses nothing.

**Cost.** One field in a report, and 10 model calls of 32 rows in the background after each activation. A model that is up to 1.5 times slower passes
although it sheds rows at a peak. Bursts that raise an interval's mean rate by less than a quarter still count against a new tower model.

**Tests.** `tests/core/release/test_disturbances.py` and `tests/tower/decisions/test_replay.py`.
