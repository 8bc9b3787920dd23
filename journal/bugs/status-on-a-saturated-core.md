# `status` on a saturated core, and a full round

A model that measured the core's load saw one of ten `status` calls fail ([core-load.md](../core-load.md)). `round_full` had run only in virtual time.

## `status`

`tools/measure_core_failover.py`, with 60 hubs, 9,000 towers and one CPU per site. One run each:

| Busy loops on a site's CPU | CPUs for the hubs | Failed `status` calls | Slowest metrics | Batches |
| --- | --- | --- | --- | --- |
| 1 | 3 | 0 of 10; the slowest took 6.8 s | 2.8 s | 151 |
| 1 | 2 | 0 of 10 | 1.7 s | 0 |
| 3 | 3 | **10 of 10** | 8.0 s | 36 |

With a quarter of a CPU, a site still accepts batches, but needs 3 to 8 s for a metrics request. Each attempt of `status` had a fixed timeout of 3 s,
so a site that always takes longer never answered, however often the command retried. That cause was read in the code; the failed calls were not traced.
The dashboard answered within 0.7 s in that run.

**Fix.** The first attempt of each query of `status` stays open for the command's 30 s, and the retries of 3 s run beside it. A longer timeout for
every attempt was rejected, because a dead leader would then hide its successor for that long. The measurement above was not repeated.

Without `--json`, the command still gave up after 8 s. It now prints what a site knows then, keeps waiting, and prints the leader's report when it arrives.

**Cost.** One more open request on a slow site. Without a leader, the command exits after 30 s instead of 8 s.

**Test.** tests/admin/test_slow_core.py and tests/cli/test_status.py.

In the second row, the simulated hubs got 0.75 cores instead of about 2.3. That probably explains its lack of batches, but its logs were not kept.

## `round_full`: no bug

Three core nodes, two hubs and four towers ran as daemons, with `MAX_ROUND_DELTA_COUNT` lowered from 200,000 to 6. A round of the real size has not run.

| Step | Result |
| --- | --- |
| `pause`, under load | `status` lists `round_full`. Hubs acknowledge 20 more deltas and upload none |
| The leader is killed | The other site accepts one batch, and reports `round_full` |
| `resume` | The condition ends within 18 s. The receipts hold each of the 65 acknowledged deltas once |
