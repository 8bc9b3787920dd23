# A second runtime for int8

## Problem

The dense 40 MB tower used 0.77 core at 2,000 decisions/s, of which ONNX Runtime took about 0.55. Its quantized graph needs 8 nodes around each
product ([dense-models.md](dense-models.md#fewer-nodes)), and each starts with cold caches. The 2 GB hub model answered 700 to 1,300 rows/s on 3 x 8 CPUs.

Unless stated, figures are from a Xeon (Emerald Rapids) virtual machine with AMX, whose other CPUs were busy. Its memory bandwidth varied by a factor of three.

## Roofline

| One core | Measured | Bound for the dense model |
| --- | --- | --- |
| VNNI | 292 G products/s | 34 µs per row at 40 MB, 86 µs at 100 MB, 1.7 ms at 2 GB |
| Reading 10 MB in a loop | 21 GB/s | 0.48 ms per call |
| The same after 4 ms of sleep | 11.7 GB/s; about 6 on a saturated host | 0.85 to 1.7 ms per call |

A tower makes 170 to 200 calls a second, because a row waits for the poll and then for the call. Reading the weights therefore costs 0.15 to 0.3 core. The tower's
own code takes 0.16, and learning 0.08. So the floor on this machine is 0.39 to 0.54 core, and fewer calls would raise the latency one for one.

## Options

Milliseconds for the 40 MB model:

| Runtime | 1 row | 8 | 16 | Cores at one call per 4 ms | Logit error |
| --- | --- | --- | --- | --- | --- |
| ONNX Runtime | 1.15 to 1.43 | 1.9 | 2.6 to 2.8 | 0.56, 0.64 | 0.031 |
| LiteRT (chosen) | 0.66 | 0.85 | 1.1 to 1.3 | 0.44, 0.32 | 0.028 |
| A fused kernel in LLVM IR with prefetching, as a yardstick | 0.73 | 1.0 | 1.6 to 2.1 | 0.39, 0.34 | 0.031 |

The yardstick gains nothing, so a kernel of our own would not either. On an EPYC without VNNI, 1, 12 and 48 rows took 0.35, 2.6 and 10.6 ms in LiteRT, and 0.77, 2.8
and 9.9 in ONNX Runtime: both are bound by 16-bit products there.

## Loading without a stall

| Way to load | Longest GIL hold at 40 MB, 100 MB and 2 GB |
| --- | --- |
| LiteRT's `Interpreter` | 8, 16 and 893 ms |
| Its `CompiledModel` | 18 and 25 ms. It also loads a WebGPU library |
| A weight cache that another process packs | Not built: a hub worker would need a helper process for each load |
| The C API through ctypes (chosen) | None |

The price is a dependency on one minor version, because the C API has changed between them. LiteRT's generated schema module has 687 kB, so `file.py` names the
dozen tables that it needs. The matrices follow the flatbuffer, and their pages are released once XNNPACK has packed them. That would be wrong if any node ran outside
XNNPACK, so the runtime refuses such a graph. That check later caught a flag which had disabled int8.

## One generation, one answer

Both runtimes take their integers from `quantize_weight`. The prototype folded LayerNorm's scale into the weights, which changes the grid on which imports travel,
so the product keeps those two operators. XNNPACK rounds activations asymmetrically, and one differently rounded activation grows to the size of the quantization noise.

| Option | Verdict |
| --- | --- |
| Every node uses LiteRT where it can | Rejected: an upgrade would change the answers of stored generations, and nothing would have verified their translation |
| A field in the model's spec | Rejected: a node of 0.4.3 drops it when it patches, and then fails the hash |
| An entry in the graph's metadata, written by `publish` after a comparison | Chosen |

The entry changes the graph's hash, which a fallback model records for its teacher. That hash now omits the entry; reading found this, and not a test.

XNNPACK quantizes NaN to a number, so a row that ONNX Runtime rejects would have got an answer. Graphs with partial functions are therefore not translated, and the check includes
rows of 10⁹. A first test on the product's own export failed on `Flatten` and `Gather`, which only rearrange columns.

Emulated CPUs showed three more problems:

| Finding | Change |
| --- | --- |
| 7% of the rows differed between AMX and AVX2, against none in ONNX Runtime. The cause was the approximate square root | XNNPACK's flag for consistent arithmetic, at no measurable cost for 8 rows, and up to 9% for 96 |
| On Arm, a single row differed from the same row in a batch | It runs as two rows there |
| The Arm wheel needs glibc 2.29, although its name says 2.27 | A library that does not load means ONNX Runtime |

The flag was first dismissed, because a model of width 264 still differed with it. That is the remainder loop of the mean; widths 272 and 576 are identical.

## What each change gains

| Change | Gain |
| --- | --- |
| LiteRT on the tower, in a simultaneous pair | 0.77 to 0.52 core; p99.9 from 15.0 to 11.0 ms; 50 misses to none; 558 to 519 MB |
| Padding a layer's inputs to a multiple of 64, with AMX only | 96 rows of width 912: 15.4 to 11.6 ms. No answer changes |
| Quantizing in memory order, and transposing in blocks | 250 to 85 ms for each layer of the 2 GB model |
| Converting and loading, against ONNX Runtime's quantization and session | About the same: 90 to 150 ms against 120 |
| Huge pages | None at 40 and 100 MB. At 2 GB, 12.0 to 10.4 ms in one run, and a loss in another. Dropped |
| A fixed batch of 16 rows instead of resizing | 5% with AMX, and a loss without. Dropped |
| Splitting or padding the layers of the 2 GB model for the L2 cache | None. Dropped |

In a profile of the tower, the product kernel had 75% of the model's time, at 7 GB/s. The other operators had 13%, and resizing 12%.

A second pair with 10% steal time had 0.81 and 0.57 core, and 919 and 655 misses. It had one and two violations, of a kind that was not recorded; its convergence limit was shortened to 60 s, and a
delta was still unfolded then. A later run with 70 s had none.

In two runs, `bench hub --model dense-cpu` reached 4,100 to 4,400 rows per CPU-second on the busy Xeon, and mosec with ONNX Runtime 2,400 to 2,900. The earlier commit had 1,800 just before the second,
but with far more steal time, so the gain of the whole hub is not established. The model alone computed 96 rows in 11.6 to 17.8 ms,
depending on the minute, and the product kernel had 73% of that. So 7,000 needs an idle host, and removing every other operator would gain a third.

**Without VNNI, LiteRT loses.** Beside the earlier commit on such an EPYC, with 9% steal time, both towers saturated their core, and missed 5.3 and 6.8% against 2.5 and 2.7%. The hub had 790 and 990 rows per
CPU-second against 1,000. The commits differ in much else, but saturation means large calls, where LiteRT is 10% slower. Selecting ONNX Runtime on such CPUs was rejected: `publish` applies the accuracy
limits to one runtime, and replays would differ between machines.

## Restarts

A crashed dense tower needs about 1.0 CPU-second on a saturated host: 0.62 for imports, 0.10 to read and hash the weights, 0.16 to convert them and 0.03 to load them. The
profile of the imports is flat. A cache of the converted file would save 0.14, and would need its own integrity check, so it was not built. Avoiding NumPy's dtype names in the table writer saved 19 ms.
The gap after a crash was 0.96 to 1.18 s against 1.00 to 1.05 on the Xeon, and 0.93 to 1.08 against 0.76 to 0.97 on the EPYC, before that change. The target of 1 s is missed.

## The 2 GB model

One machine alone, in milliseconds:

| Runtime and threads | 1 row | 16 | 32 | 48 |
| --- | --- | --- | --- | --- |
| ONNX Runtime, 8 | 15 to 17 | 22 to 24 | 23 | 31 |
| LiteRT, 8 | 10.4 to 12.0 | 13.4 to 14.9 | 19 to 21 | 23 to 25 |
| LiteRT, 7 | 13.0 | 15.8 | 21.4 | 28.4 |
| LiteRT, 7, on the EPYC without VNNI | 9.3 | 34 | 68 | 99 |

XNNPACK's AMX kernel reaches about 320 G products/s, little more than VNNI, and does not overlap with reading the weights. A row waits for one call and then has its own, so a call may
last about 19 ms, and the rate depends steeply on the fixed cost. In virtual time, with 12 towers on 10 ms links and three workers:

| Call and row, ms | 2,000 rows/s | 3,000 | 4,000 | 6,000 | `plan` |
| --- | --- | --- | --- | --- | --- |
| 8, 0.20 | 100% | 100% | 100% | 99.97% | 5,900 |
| 11, 0.27 | 100% | 99.93% | 91% | 65% | 3,100 |
| 13, 0.30 | 99.67% | 86% | 65% | 38% | 2,000 |

So 3,000 rows/s need 45 GB/s for each machine, and 6,000 need 63. In the lab, the three machines share one memory system.

`plan` first used its formula for small models without the margins. That gave 1,300 and 0 for the last two rows, because it charges every row the tower's whole tick and ignores
that the scheduler shortens a call for an urgent row. It now takes 75% of the rate in calls of half of the mean slack. That constant is fitted to this table.

A worker leaves one core of four or more free, because every thread waits for a preempted one. It no longer times a threaded model of a known structure, which would
take the cores of the generation in service.

Three runs on the EPYC without VNNI had 0 to 3.4% on time: a row takes 2 ms there. One of them used so little CPU that its workers had probably stayed on one thread. Both of their timings
would have exceeded 18 ms, and 0 rows/s did not beat 0; durations now decide that case. A run on the Xeon had 6%, with calls of 23 ms on 3.5 cores. The lab had silently not reserved the
hubs' CPUs, because they could take only half of the machine, and other work preempted the threads.

With reserved CPUs on the nearly idle Xeon, one run had 76, 49, 59 and 30% on time at 1,250, 2,000, 3,000 and 6,000 rows/s, and answered up to 1,770 rows/s on time. A call of up to 16 rows took 17 ms on
each of the three machines, and 9.3 ms when one ran alone a minute later. That is 89 GB/s together, against the 135 that the target needs, so the host's shared memory is the limit.
`plan` predicted 3,800 rows/s from the timing of one machine, and so missed this run by far. It predicted 21 hub cores, against 19. Neither the target nor the prediction has been checked on three real machines.
Only fewer bytes would help on one host, and 4-bit weights change too many actions.
