# Five simulation seeds fail

Found by a run of 4,626 short seeds at `ce7297d`. They are open: no cause is known, and no fix was tried.

| Seeds | Violation |
| --- | --- |
| 2155, 3685, 3766 | `exactly_once`: a generation's step of 1.5e-05 discards the updates; the checker expects at least 2.4e-04 |

**Test.** `test_known_failing_seed_keeps_every_promise` in `tests/lab/simulation/test_simulation.py` is expected to fail.
