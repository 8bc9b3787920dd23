# Pacing a tower's worker threads

## Problem

With a dense 40 MB model at 2,000 decisions/s under a one-core quota, 1,464 of 180,176 decisions missed the local
deadline; the target allows 180. Most misses fell in the 0.6 s before each activation and took up to 60 ms. Training,
which already ran in paced slices, caused few.

The first guess was a long hold of the GIL while the model loads. A probe thread saw no hold above 5 ms in training,
encoding, patching or loading. The cause was sustained work: serving takes half of the quota, and a worker thread that
patches, hashes, writes and quantizes 40 MB asks for a whole core more.

## Change

`iterate_paced` sleeps four times as long as each millisecond of work. It acts only in worker threads of a tower, so the
same functions run at full speed on hubs, on the core and in the simulation. Training keeps its own asynchronous pauses,
because it lasts long enough that it must not occupy an executor thread.

The pause was later changed to count only the idle time of the process; see [tracing-stalls.md](tracing-stalls.md).

Each step, on an overloaded host, in 75 s runs of 150,095 decisions:

| Paced | Misses | Misses per activation |
| --- | --- | --- |
| Patching, encoding and quantizing | 1,774 | about 700 |
| Also hashing and checksums | 632 | about 220 |

With file writes paced as well, the dense case of `cellcascade bench tower` on an idle 8-core VM:

| Pacing | Misses of 180,176 | p99.9 | Peak resident |
| --- | --- | --- | --- |
| On | 21 | 8.1 ms | 307 MB |
| Off | 1,255 | above the deadline | 288 MB |
| On | 45 | 10.1 ms | 342 MB |
| On | 37 | 10.7 ms | 335 MB |

The cost is that this work takes five times as long, which delays the activation of a 40 MB model by a few seconds.

## What did not help

On the overloaded host, a model call of 10 rows took 2.0 to 2.7 ms, against 0.7 ms to stream its 10 MB of weights, and
7% of decisions missed the deadline with default settings. The dense case therefore needs a core whose cache and memory
bandwidth are not contended.

| Attempt | Result |
| --- | --- |
| Weights as the left operand, so that they are streamed instead of prepacked | 3.7 to 4.9 ms |
| `MatMulNBits` with 8 bits | 2.6 to 2.8 ms |
| `MatMulNBits` with 4 bits | 1.6 to 2.3 ms; too little for the loss of precision |
| Huge pages for the allocator | 10 to 20% faster, but it needs an environment variable at process start |
| Pinning the process to one CPU | Idle VM: 21 misses became 0. Overloaded host: 1,204 became 3,367. |
