# Keeping one model's failure away from the others

## Problems

- Workers mapped large weight files, so a file that was overwritten in place changed answers until the next scrub, up to 120 s later.
- A model whose load ended the worker, as an out-of-memory kill does, was loaded again by every replacement. No generation was served, even after a rollback.
- A stopped worker was replaced after 61 s, and nothing reported it.

## Damaged files

| Option | Verdict |
| --- | --- |
| Scrub more often, or watch the files | Shortens the interval but never closes it. A bad sector raises no event. |
| `MAP_PRIVATE` | Pages that the process has not written still follow the file. |
| One sealed `memfd` per blob, passed to the workers | Correct, and shares memory. It needs descriptor passing and reference counts, and gains only for embedding tables: ONNX Runtime copies dense weights anyway. Not built. |
| Read each blob into private memory, then hash the copy | Chosen. Generations in one worker share equal tables. |

The cost is one copy of each embedding table per worker, and a SHA-256 pass per worker and load.

## Loads that end the process

A worker now loads one generation per command, so the pool knows which load was in progress when it died. That alone
still interrupts every generation once, so a model with a new graph, shapes or precision goes to a trial process first.
Learned generations skip the trial, which costs a process start of 0.4 s and a second load. If one of them ends a worker, it
gets trials from then on.

The first exit reports no error, because an operator's `kill -9` during a load would otherwise make the core roll back a
healthy generation. The second exit, in a trial process, does.

One process per generation would also isolate crashes during inference. Prototypes gave the same logits, and these times for a call of 8 rows
on a network of 3,000 weights (three alternating runs on two shared cores):

| The model runs in | Median | Slowest 1% |
| --- | --- | --- |
| The worker | 8 to 12 µs | 11 to 16 µs |
| Its own process, with shared memory and two pipes | 64 to 81 µs | 115 to 144 µs |
| A fork for each call | 4.1 to 5.1 ms | 5.7 to 10 ms |

Neither was kept. Every call would pay at least 56 µs, and generations could no longer share their tables, against a crash that no known model causes and that costs only fallbacks.

## Stopped workers

The heartbeat went from 1 s and 60 misses to 0.5 s and 6. The command thread answers it only if the serving loop has not been
in one iteration for a second, so a blocked model call counts too.

## What failed

- The first version let a new worker read its socket at once. It dropped the waiting requests, because its session keys had not arrived.
- An exception in the task that admits a generation was never retrieved, and the pool waited forever. The pool now reads each task's result.
