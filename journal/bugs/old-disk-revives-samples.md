# An old core disk brought back the samples that a rollback had discarded

Found by a model that tested the core. Clients had reported wrong labels, and an operator rolled back. The core then returned with a copy of its disk from
before the rollback. It recovered the rollback from the hubs, but its next generations had a hub accuracy of 16% to 71% instead of 93%.

**Cause.** A recovery repeated the rollback's models, but kept the old disk's samples. So did `restore`, and the return of an excluded hub.

**Fix.** All three compare the ancestry of the generation that they release with that of the core's own released one. If the first has a rollback that the second lacks,
they discard the samples since the last common ancestor, and distrust the outcomes that towers still hold. Without a common ancestor, missing manifests
may hide a rollback, so they discard all. A core with an empty disk distrusts the outcomes from before the operator's last rollback.

**Cost.** A manifest does not tell whether its rollback discarded samples, so each one counts, also that of a rejected round. The lost rows delay
calibration, hub training and the validation of an import until new ones arrive.

**Test.** `tests/core/recovery/test_rolled_back_samples.py`.
