# A read-back skipped a faster hub that had the weights

Found on daemons by a model testing the core. A hub of 100 Mbps had missed an import that changed only the tower model. After a loss of the core's disk,
the 1.8 MB hub model came from a hub of 3 Mbps, and commits were suspended for 179 s. Without the missed import it took 10 s.

**Cause.** For each blob, the core asked only the holders of the previous one, unless none of them had it. One small blob thus excluded a hub from all later ones.

**Fix.** It also asks the eight fastest connected machines.

**Cost.** Up to eight more probes per blob.

**Test.** `test_hub_that_lacks_the_released_generation_supplies_its_hub_model` in `tests/core/recovery/test_slow_read_back.py`.
