# Two simulation seeds fail

Found by a run of 3,038 short seeds at `eee4290`. They are open: no cause is known, and no fix was tried.
A change of any message shifts each seed's schedule, so replay them at that commit.

| Seed | Violation |
| --- | --- |
| 511 | `exactly_once`: generations 6 and 1000071 both contain a delta, and both can be restored |
| 1306 | `convergence` and `exactly_once`: no restorable generation contains an acknowledged delta |

**Test.** `test_known_failing_seed_keeps_every_promise` in `tests/lab/simulation/test_simulation.py` is expected to fail.
