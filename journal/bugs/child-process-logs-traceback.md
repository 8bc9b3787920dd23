# Child processes wrote tracebacks into the JSON log

Found by a model that searched the logs of earlier test runs, after the rolling upgrade test had failed once on a line that was not JSON. That run's log was lost.

| Process | Trigger | Cause | Fix |
| --- | --- | --- | --- |
| A hub's worker | The control process ends while the worker starts | Its first reply met a closed pipe outside the handler for `BrokenPipeError` | The handler covers the start |
| A tower's background process | The tower is killed while it trains | The job was finalized outside its context, where `np.errstate` cannot restore its state | The process exits without finalizing jobs |

**Limit.** Neither is proven to be the line of that run, which stops its nodes with SIGTERM. On two overloaded CPUs, 127 such stops of 0.5.0 nodes wrote none.
The tests' log reader now prints such lines when it fails.

**Tests.** `tests/hub/escalation/test_worker_exit.py`, and `test_process_whose_tower_has_ended_during_a_job_logs_nothing` in `tests/background/test_process.py`.
