# The upgrade check counted compact rows as changed answers

Found by a model that ran the rehearsal on busy CPUs. It reported 2 to 22 changed answers, with differences near 0.001.

**Cause.** The check compared each escalated answer with the first of its generation and row. A [compact row](../../docs/models.md#compact-rows) has rounded
features, so its answer differs from the exact one by design.

**Fix.** An answer is compared with the first of the same precision, and with the answer that the archived generation gives at that precision. The
tolerance is still 0.0001. The second comparison finds a change also if the old and the new version answered a row only at different precisions.

**Rejected.** Skipping those rows, or a wider tolerance for them. Either would pass a wrong model on a busy link.

**Limit.** The client of 0.1.0 does not report the precision, so its compact rows still count as changed.

**Test.** `tests/upgrade/test_changed_answers.py`.
