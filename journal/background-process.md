# A tower's background process

## Problem

Towers trained, scored, patched and hashed in threads. Three mechanisms limited those threads: pauses inside loops, paced
generators, and a change of scheduling policy ([background-pacing.md](background-pacing.md)). Decisions were still late after
each release, mostly with several towers in one process.

A 1 ms timer in the event loop recorded each stall, with the thread's CPU time and run queue delay. The rest of a stall is time
blocked, on the interpreter lock or by the host. These are single 75 s runs of `full_size_learning` with 10 towers in two
processes. The whole fleet shared five CPUs, and the escalation path was the same in all three.

| Background work | Stalls above 5 ms | Above 10 ms | Blocked in them | Local p99.9 | Tower CPU | Longest rollout |
| --- | --- | --- | --- | --- | --- | --- |
| Threads | 826 | 146 | 1,571 ms | 21.7 ms | 1.21 cores | 11.7 s |
| A process at nice 10 | 99 | 22 | 61 ms | 12.5 ms | 1.00 | 12.1 s |
| A process under `SCHED_IDLE` | 138 | 9 | 76 ms | 11.0 ms | 1.04 | 11.5 s |

Late local decisions were 120 at nice 10, and 6 under `SCHED_IDLE`. The first row's steal time was not recorded. Without the
timer, threads had 216 late decisions, 14.7 ms and 1.07 cores, so the CPU gain is within the noise. Two more runs at nice 10
had 1.2% and 6.6% steal time, and 830 and 4,055 late decisions.

## Design

| Question | Chosen | Rejected |
| --- | --- | --- |
| Interface | `run_job` has the signature of `asyncio.to_thread`, which hubs and the simulation use in its place. Type annotations decode the arguments. | A message type for each job. Pickle. |
| Weights | A memfd, which the receiver maps read-only | Mapping the blob files lets later damage change answers. A pipe copies 40 MB on the event loop. |
| Start | A fork before any thread exists, which shares the imported code. Only a replacement is a new interpreter. | Always a new interpreter, which imports NumPy and ONNX Runtime again. |
| State | A `BackgroundObject` is created again from its arguments after a restart | Recovery code in each user |
| Pacing | A 1 ms timer signal, whose handler sleeps | Calls in every long loop, which miss libraries, imports and plug-ins. `SIGSTOP` from the parent wakes the event loop. |
| Priority | `SCHED_IDLE`, and nice 10 for 5 s after a delay of 0.1 s | `SCHED_IDLE` alone leaves 0.3% of a saturated CPU, too little to install a faster model. |

Python runs signal handlers only in the main thread, so all jobs share one thread and training must yield. A single long
C call is not paced. Creating the ONNX Runtime session stays in the serving process, without the interpreter lock.

## What went wrong

- The first share was half of the CPU that serving leaves. A dense tower leaves a fifth, and sealed 2 deltas instead of 4. It is now three quarters.
- The scorer did not handle the death of the process, and ended the tower.
- Large messages first travelled in a memfd. `RLIMIT_FSIZE` covers those, so the lab's full disk broke them. They are now split into packets.
- `peak_resident_mb` rose from 459 to about 560 for a dense tower. That sum counts the shared pages twice.

## CPU of the work itself

| 10 million parameters, one core | CPU time |
| --- | --- |
| Training a lookup table, with copying and encoding | 0.12 s |
| Training the dense model on 256 rows, twice | 1.4 s; its matrix products alone run at 60 GFLOP/s |
| Patching, hashing and storing | 0.17 s for the table, 0.38 s for the dense model's 124 files |
| Quantizing | 0.08 s |

Applying the Hadamard matrix as two Kronecker factors cut that step from 33 to 17 ms. Other layouts of the products gained
nothing. At the default period of 15 minutes, encoding and patching need 0.05% of a core, so they were not optimized further.

## The dense tower

A call of 10 rows of the 40 MB model took 3.3 to 4.0 ms on this Xeon, and serving alone 0.7 to 0.8 of the core. A trace by second
showed no throttling. Misses came in the seconds in which the calls themselves were slower. Huge pages made calls 5 to 15% slower.

Of 367 `local_deadline` fallbacks, 213 reached the client within 19.5 ms. The tower had labelled them at 17 ms, a margin from
the time when clients did not check. Native clients now get a margin of 1 ms.

These are all runs of the dense case of `bench tower`, in order, on one CPU. The target allows 240 late decisions of 240,165.
Runs in parentheses had more than 1% steal time over the run.

| Version | Late decisions | p99.9 of the runs that count |
| --- | --- | --- |
| Threads | 763 | Above the deadline |
| A process at nice 10 | 175 with half of the spare CPU, (3,246) | 17.4 ms |
| `SCHED_IDLE` | 120 | 16.7 ms |
| The same with the new escalation path | 9,265, 1,022, 333, 367 | Above the deadline |
| The margin of 1 ms | (106), 35, 5, (979), 17, (613), 43 | 15.9, 15.1, 15.8 and 16.6 ms |

The run with 9,265 was not traced. Most runs activated one generation under load.
