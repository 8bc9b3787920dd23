# Two hub workers shared one CPU

A model that traced the misses of `dense_models` found it. Calls of a worker waited 4 to 12 ms in the run queue, although its machine had a CPU for each worker.

**Cause.** `perf record -e sched:sched_switch` showed both serving threads alternating on one CPU for over 100 ms, while the other ran only the idle-priority polling loop. The kernel (7.3) did not move either.
The machine then had half of its capacity.

**Fix.** If the affinity mask has a CPU for each worker, each worker restricts itself to its share. [The measurements](../dense-misses.md#changes) show 94 to 97% on time before, and 99.1% or more after.

**Cost.** A worker with one CPU cannot leave it when other work takes it, and loads its models beside its own serving thread: 1.0 to 1.4 s for 100 MB under load, against 0.4 to 1.4.

**Test.** `test_workers_divide_the_cpus_of_the_machine` in `tests/hub/escalation/test_worker_pool.py`.
