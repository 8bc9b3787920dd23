# Latency and CPU of one tower

All runs use `lab/bench/tower.toml` on an AMD EPYC virtual machine whose host was busy. A miss is a `local_deadline`
fallback, that is, an answer older than 12 ms.

## Stalls with the dense 40 MB model

The target allows 0.1% misses. A row waits up to 5 ms for a poll and the poll takes 3 ms, so any further delay of 4 ms
is a miss. `perf record` of scheduler events and stack samples attributed the time of each missed row.

| Cause | Change | Misses before | After |
| --- | --- | --- | --- |
| The delay to the next poll was computed from the loop's cached time, but counted from the end of the poll. There were 167 to 176 polls a second instead of 200, with gaps of 8 ms. | A timerfd | 1.98% | 0.33% |
| A worker thread cleared huge pages, which cannot be preempted | Small pages | 0.23% | 0.057% |
| NumPy unmapped 40 MB with the GIL held, which made one answer take 24 ms | `model/allocation.py` frees it in paced slices | 25 rows at one release | None traced |
| Creating a session is one call of 22 ms, which took half of the tower's CPU | A thread with nice 10 | 31 rows at one activation | None traced |

The first row is one pair of simultaneous runs. The others are consecutive single runs, of which the last had 8 misses
in 180,472 decisions. Training slices went from 2 to 1 ms between the first two rows, which was not measured alone.

Without a reserved CPU, on three CPUs, a missed row had also waited 4 ms on average behind the lab's hubs, relays and load
generator. The benchmark now gives the tower one CPU for all its threads, and the table was measured that way.

The model call itself takes 2.1 ms for ten rows, and streaming its 10 MB of weights takes 1.0 ms. Contention on the host at
times doubles that, which no change to the tower removes. With all changes, in runs of 240,165 decisions:

| Placement | Tower cores | Misses | Peak resident |
| --- | --- | --- | --- |
| One reserved CPU, and two for the lab | 0.65 | 25 (0.01%) | 313 MB |
| Slower host; one reserved CPU, and one for the lab | 0.77 | 667 (0.28%) | 325 MB |
| At the same time, on four CPUs shared with the lab | 0.74 | 2,728 (1.1%) | 305 MB |

The last two runs were not traced.

| Attempt | Result |
| --- | --- |
| Seven instead of eleven operators per quantized layer (`MatMulIntegerToFloat`, no `Relu`) | 2.11 against 2.10 ms |
| No graph optimization, and no arena for initializers | Creating a session took 20 to 22 ms instead of 22 to 25 |

### A shorter poll for a slow model

The poll interval saves wake-ups, which matter little beside a slow model, and it takes 5 of the 12 ms. `tower/poll_policy.py`
shortens it to as little as 3 ms. It keeps the model within 65% of a core, so that a slow host still has time for training and
sync. The constants were not tuned. Misses in 240,165 decisions, of which the target allows 240:

| Host | Version | Misses | Local p99 | Tower cores |
| --- | --- | --- | --- | --- |
| Up to 5 s of steal time per run on the tower's CPU; alternating runs | Before | 28, 109, 12 | 7.9, 8.3, 7.4 ms | 0.49, 0.52, 0.46 |
| | After | 14, 18, 0 | 6.7, 6.3, 5.8 ms | 0.65, 0.63, 0.57 |
| An older EPYC with 213 s of steal time on all CPUs; eight simultaneous runs | Before | 4,191 to 4,463 | | 0.63 to 0.64 |
| | After | 2,479 to 3,422 | | 0.71 to 0.73 |

The second host had 1 to 21 violations per run before and 2 to 37 after. The change adds less than 2 ms of tolerance, so it does
not help against long stalls: one pair of 70 s runs on three CPUs each, with stalls of up to 28 ms, had 80 misses before and 128 after.

## CPU with the small model

The target is 0.10 core. Timers around each function gave this division of 0.19 core, including their own cost:

| Source | Per second | Before, in ms/s | After |
| --- | --- | --- | --- |
| Poll: read and parse | 200 | 30 | 24 |
| Poll: outcomes | 31 | 10 | 6 |
| Poll: model | 200 | 22 | 17 |
| Poll: gate | 200 | 25 | 18 |
| Poll: delivery | 200 | 16 | 15 |
| Poll: sending escalations | 87 | 21 | 19 |
| Starting and cancelling timers | 490 | 8 | 2 |
| Hub responses | 95 | 23 | 21 |
| Hedge, deadline and link timers | 15 | 3 | 2 |
| Worker threads | 40 | 9 | 10 |

The changes were: parse a repeated frame header once, sample outcomes in batches of 512, add biases without
broadcasting, use plain loops in the gate, and start no escalation timer that the next poll precedes.

That comparison suggested a gain of 18%, which was wrong: two virtual CPUs differ by as much at the same moment. With
simultaneous runs whose towers exchange their CPUs every second:

| Three runs each | Cores | Local p99.9 |
| --- | --- | --- |
| Before | 0.203, 0.194, 0.180 | 8.2, 7.7, 6.9 ms |
| After | 0.189, 0.184, 0.168 | 8.1, 7.8, 7.3 ms |
| After, `client_poll_ms = 7` | 0.172, 0.166, 0.153 | 10.6, 9.0, 8.9 ms |

The gain is 5 to 7%, and the target remains missed. After a sleep of 5 ms, the model and the gate take 193 µs instead of 57.
A bare loop that polls, runs both, answers and exchanges 85 encrypted datagrams a second took 0.06 to 0.09 core. It has no
framing, budget, routing, hedging, outcomes, training or sync, so the target leaves almost nothing for those.

| Attempt | Result |
| --- | --- |
| `client_poll_ms = 7` | 9% less for 29% fewer polls, and 2 ms less tolerance for stalls; not the default |
| Pinning the loop to one CPU | 0.194 against 0.200 core, within the noise |
| Huge pages for the heap and the libraries (`MADV_COLLAPSE`) | None: 216 against 193 µs |
| A vectorized gate | 14 µs less per poll than plain loops, but it needs a second path for large logits |
| Reading hub responses only at polls | Estimated at 10%; the prototype below saved 6% |

### The host determines the figure

Unchanged code took 0.166, 0.129 and 0.087 core in three runs within four minutes, as its host became idle. Alternating runs therefore
cannot resolve a change of 10%. The comparisons below ran 16 labs at once, four per variant, and rotated the towers through
each other's CPUs twice a second. Each figure is the mean of 12 or 24 runs of 24 s.

| Change | Cores before | After |
| --- | --- | --- |
| No hedge timer that the next poll precedes (`33fce30`), and a reused read buffer | 0.112 | 0.113 |
| Also rows constructed in C, and one sink lookup per run of rows (`b61c2dd`) | 0.112 | 0.113 |
| All of these, at 40% escalations, `client_poll_ms = 3` and `batch_window_ms = 0` | 0.163 | 0.164 |
| `batch_window_ms = 14` | 0.108 | 0.103 |
| `client_poll_ms = 8` and `batch_window_ms = 15` | 0.112 (0.093 to 0.141) | 0.093 (0.073 to 0.117) |

The code changes gained nothing and were reverted. Their figures include the two clock readings of the poll policy. A profile had
attributed 5 ms/s to the 55 timers a second that were started and cancelled. Presumably a profile charges a cache miss to the
first function that needs the line, and removing that function moves the miss to the next.

The last row is not the default: it raises the local p99.9 from 6 to 9 ms, which halves the tolerance for stalls.

A prototype that read hub responses only at polls took 0.167 against 0.177 core in one simultaneous pair, and lowered the on-time
share of escalations from 100% to 99.87%. It was dropped.

### Structural changes

On a Zen 5 host, unchanged code took 0.148 to 0.186 core. **With no outcomes, training or sync and almost no escalations, it still took
0.109**, beside 0.169 for the full load. Of the samples, 56% were in the interpreter, 22% in the kernel and 10% in NumPy and OpenBLAS.
Parsing, the model, the gate and encoding took 300 µs for ten rows after a sleep of 5 ms, and 52 µs in a loop.

Each figure below is one pair of simultaneous runs of 15 to 180 s whose towers exchanged their CPUs every 0.3 s. Identical variants
differed by up to 5%. None of these changes was kept.

| Change | CPU | Cost |
| --- | --- | --- |
| One pass over the rows, with an object only for those that escalate (`faf8ca0`) | -6% to +1%; mean -2% in eight pairs | One write per frame instead of per poll if a client's frames vary in size, which doubled their cost. Review found this. |
| A batch of up to three rows waits for later polls while a hedge still fits (`a9eceb8`) | -1% to -7% in five pairs, with 60 exchanges a second instead of 83 | Median escalation 21 ms instead of 17; p99 28 instead of 22 |
| In addition, reading responses at polls, with kernel timestamps for the latency estimates | -1% and +1%, with 20 to 60 fewer wake-ups a second | About 1 ms more per escalation |
| `batch_window_ms = 14` | -6% | Median escalation 22 ms; p99 33 |
| `client_poll_ms = 7` | -12% and -13% | Local p99.9 2 ms higher |
| Huge pages for the whole heap | -2% and -6% | 5 MB |
| Debian's Python 3.11, built with profile-guided optimization, instead of pyenv's | -3% to -6% in five pairs | None; 1 MB less |

The single pass had saved 60 of 300 µs in isolation, which predicted 7%. Folding the biases into fewer NumPy calls gained nothing, and
processing whole columns in NumPy took 60 µs more. Keeping the CPU from halting (`quotas.poll_idle_cpus`) still gave 0.149 core.

Deferred batches left a hedge 4 ms of slack instead of about 10. At 0.1 to 0.3% loss, three runs with them missed seven escalations in
total, and one run without them missed one. At 1% loss, where each hedge suspended the deferral, they missed 6 against 15 in 19,000.
That does not prove harm, but the gain was too small to risk the main figure.

## Resident memory with the small model

The same commit measured 59 or 67 MB, even on one machine. Anonymous memory is 29 MB in the 67 MB runs, and the rest is shared
libraries. Linux 6.18 maps whole page-cache folios around a fault, and their size depends on how the file entered the cache. File-backed
resident memory after the tower's imports, with copies of NumPy and `cryptography`:

| The libraries were | Resident |
| --- | --- |
| Read from disk, as after a reboot | 23.6 MB |
| Just written, 4 KiB at a time | 23.8 MB |
| Just written, 64 KiB at a time | 25.1 MB |
| Just written in one call | 30.1 MB |

In `54b56e9`, a tower unmapped its libraries' unmodified pages once, after loading them. With fresh installations, the
peak fell from 66.4-66.5 to 57.9-58.1 MB in alternating runs, and in one pair with a smaller baseline from 59.6 to 51.2 MB.

**That was reverted, because it lowers the figure but frees no memory.** The pages stay in the page cache, where they were already shared and
reclaimable, and `RssAnon` is 29 MB before and after. It also added page faults to the first decisions.

The first version tested only `Anonymous` in `smaps`. A relocated page that is swapped out counts as `Swap` instead, so on a machine
with swap it would have been discarded, and the tower would have crashed. Review found this.

| Attempt | Result |
| --- | --- |
| `malloc_trim` after start-up | 0.3 MB; not used |
| Unmapping after all imports | The peak of 60.1 MB had already occurred |
| Precompiled bytecode for this package | 1 MB less after the imports; Python writes it unless `PYTHONDONTWRITEBYTECODE` is set |

### Loading less

A tower loaded `shutil`, and with it two compression libraries, because `argparse` asks for the terminal's width. Its shuffle used NumPy's
vectorized sort. Each took 0.3 MB, and both were removed. The peak fell from 59.4-60.3 to 58.9-59.5 MB, and with a fresh installation from
67.1 to 65.5 MB in one pair. **A fresh installation still misses the 60 MB target.** In runs of 180 s, the older one reaches 60.0 MB.

| Rejected | Peak | Reason |
| --- | --- | --- |
| AES-GCM and Ed25519 verification through `ctypes` in the OpenSSL that `ssl` loads, instead of `cryptography`'s copy | 49.5 to 49.8 MB; 2% more CPU | A second implementation, with unsafe bindings of our own. A Python with a static OpenSSL has no `libcrypto.so`. Only 1.4 MB of the gain is anonymous memory. |
| One `malloc` arena | 0.7 MB less | 40 misses with the dense model against 15, in one simultaneous run |
| Also a fixed `mmap` threshold of 128 KiB | 1.7 MB less | 54 misses, and 0.70 core against 0.65 |
| Precompiled bytecode | No change | Later allocations presumably reuse the compiler's memory |
| Not importing `httptools`, `_strptime` and the IDNA codec | 0.6 MB less, estimated from their imports | HTTP is on by default, and `ssl` uses the others |

A tower already avoids `numpy.random`, `cryptography.x509`, `safetensors`, `zstandard`, `sqlite3` and ONNX Runtime.

## A poll every 4 ms

**Problem.** The local p99.9 was 9.7 ms against a target of 7, at 0.14 core against a limit of 0.2. A row waited for a tick of 7 ms, and the lab's client adds up to 2 ms.

The clients of a cheap model are now read every 4 ms, while batches for the hub keep their interval. A dense model keeps the longer wait, because its call costs more than a wake-up.
With two towers on one CPU at the same time, three runs each, that alone costs 21 to 23% at 2,000 requests/s, and 9 to 10% at 150 requests of four rows. A poll every 3 ms would exceed 0.2 core.
In an avalanche, the shorter poll was the largest obstacle to the target of 5.5 cores for 60 towers. The two targets conflict there, and CPU time is the scarcer one,
so above 20% of escalations the interval is the tick again, with the earlier local latency.
An interval that follows the rate would cost less, but a tower at half the peak rate would then have had the longer tail.

Timers around every task step and collection showed what else delays a row by more than a millisecond, in 30 s:

| Cause | Count | Mean | Change |
| --- | --- | --- | --- |
| The history copies a second's decisions into columns | 25, and others inside a step | 1.4 ms | It copies after 32 calls. The CPU time is the same within 1% |
| Long steps, including those copies; the others probably sample outcomes or plan the link | 41 | 1.6 ms | None |
| Starting a training job, the disk queue, key exchanges | 20 | 1.1 to 3 ms | None |
| The input monitor; the garbage collector | 9; 4 | 0.9; 0.5 ms | None |

The floor is the interval, the client's 2 ms, half a millisecond of timer rounding and a step of 0.4 ms: 6.9 ms. Three alternating runs gave 9.9, 9.7 and 9.5 ms at 0.14 to 0.15 core before,
and 7.3, 7.1 and 7.6 ms at 0.17 to 0.19 after. A poll every 3.5 ms might close the rest, but would cost every tower CPU time for a third of a millisecond.

### The towers of `mixed_backhaul`

The target is 8 cores instead of 12. In a copy with 30 towers and without the rollout and the avalanche, a tower took 57 ms/s, which is already 8.5 cores for 150.

| Step | Wall time | Share of the steps' time |
| --- | --- | --- |
| One request of four rows, at its event | 190 µs, and about 60 to read it | 20% |
| The same with an escalation | 410 to 520 µs | 12% |
| A tick with rows | 310 to 770 µs | 53% |
| A tick or a timer without rows | 100 to 350 µs | 12% |

A request runs about 70 Python functions and 8 NumPy calls, each from cold caches. The gate has 8% of the samples and the model 4%, and nothing else has 5%. At 22,500 requests a second,
reading and deciding them one by one would take 5.6 cores. Polling breaks even at one request per tick, which is where it starts, and a longer tick conflicts with the latency.
Skipping the check for due hub answers before a cheap call, and computing the row shape once, about paid for the shorter poll: 1.845 against 1.828 cores in one pair. A real cut needs compiled code on this path.

Two profilers misled. py-spy without pauses put 65% of the samples into the idle event loop. `SIGPROF` fires on the kernel's 4 ms tick, so with a 4 ms poll it always sampled the same phase.
