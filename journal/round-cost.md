# A round of 60,000 deltas

## Problem

`bench core --hubs 200 --towers-per-hub 300` needed 25 s from the last chunk to the commit, against a target of 12 ([core-200-hubs.md](core-200-hubs.md)).
All figures here are from four CPUs of a busy AMD EPYC machine, for the three core nodes and the benchmark together. The earlier ones had eight.

| Phase of one profiled round | Seconds | What ran |
| --- | --- | --- |
| Checking and adding 200 batches of 41 MB | 8.8 | Hashes 6.0 CPU seconds, additions 1.7, range checks 1.7. The event loop was half busy, partly with calls to 600 stub hubs that send no reports |
| Until the fold starts | 0.6 | The heartbeat interval |
| The fold | 14.4 | **8.8 s of inference on one thread** |
| The ledger, the replication and the commit | 1.5 | |

## Changes

| Change | Its own gain |
| --- | --- |
| The child process divides the rows of a large built-in model among its threads. Only the other runtimes used them | The fold: 14.4 s to 7.5 and 7.9 s, with three threads. The second pair of figures is from rounds of 20 batches, which fill the same sample limit |
| The distillation reuses the logits of the test for masks | 4,096 rows instead of up to 8,192 for each decision type: 1.4 CPU seconds. Within the noise of the fold's time |
| A batch's range check runs outside the round's lock | 200 batches without a network, four alternating runs: 3.0 to 3.3 s before, and 2.7 to 2.9 s after. Within the noise of the benchmark |
| **Failed:** hash each chunk on arrival, and check the spool file by CRC-32 | The first phase took 9.1 and 7.8 s, against 8.8 and 6.9 s without it, and the leader used 5 to 9 more CPU seconds. Removed |

## Result

| Run, in order | Batches | Fold | Total |
| --- | --- | --- | --- |
| Before, under the profiler | 8.8 | 14.4 | 25.3 |
| After | 6.9 | 7.6 | 16.5 |
| Before | 5.1 | 11.9 | 18.5 |
| After | 9.3 | 7.5 | 18.4 |

The fold is 4 to 7 s shorter. The first phase varies between 5 and 9 s with either version, so these runs show no certain gain in the total. **The target is missed on four CPUs,** and no quiet or larger machine was measured.

## What stands in the way

- The first phase reads 8.3 GB four times. That alone takes 2.7 s on these CPUs. The rest is probably the GIL, which the threads share with the event loop, and other work on the machine; that was not separated.
  Real hubs spread their batches over the period, so only the benchmark has this phase.
- About 5 s of the fold are serial: starting the child, decoding 32 MB of samples, and encoding and applying a patch for each step that it tries. More CPUs shorten only the other 2 s.

`tests/core/folding/test_round_cost.py` guards the three changes.
