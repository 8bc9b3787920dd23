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
| Reading hub responses only at polls | Not built. It would save about 10%, and add up to 5 ms to an escalation whose p99 is 25 ms. |
