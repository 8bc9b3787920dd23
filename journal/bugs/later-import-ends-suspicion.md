# A later import with the same fault was healthy, and ended `import_suspect`

Found by a model that tested the realized cost. One tower's outcomes showed that import 2 was worse than generation 1. Import 3 kept its actions.
It was `healthy`, and the condition ended, because it describes only the released generation.

**Cause.** Import 3 was compared with import 2, which it equals. Only a confirmed failure of 2 moved its baseline to 1.

| Option | Result |
| --- | --- |
| Inherit the suspicion through the parts that `publish` kept | Misses a retrained or re-exported model with the same fault, which is the tested case |
| Always inherit it | The operator's correction stays `unverified` for as long as only one tower reports |
| Only compare again, on the samples after the later import | It is `healthy` until the next deltas, up to 15 minutes |
| **Inherit it in the commit, and end it if the import passes the comparison that the suspect one fails** | Chosen |

The repeated comparison uses the rows since the suspect import, and the healthiest generation before it. It must be conclusive. "No significant
regression" would clear a copy at 2.9 standard errors while the original is suspect at 3.1. It never rejects: older rows may predate a correction of the labels.

**A second case.** `--skip-canary` removes the baseline of its own import and of the replaced one. Both then passed a validation without any cost
comparison, on the very outcomes that confirmed the fault. A suspect import now always has a generation to be compared with.

**Cost.** A second evaluation for each new batch of samples, while the replaced import is suspect. A good retraining whose cost is within one standard
error of the limit stays `unverified` until more rows arrive.

**Tests.** `tests/core/release/test_suspect_imports.py`, and `test_import_with_the_actions_of_a_suspect_one_is_not_healthy`.
