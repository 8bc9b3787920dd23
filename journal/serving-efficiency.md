# CPU cost of the decision path

All figures are from AMD EPYC virtual machines on shared hosts.

## Wake-ups cost more than rows

The first estimate was 60 µs of fixed cost per hub batch, from timing the code in a loop. A nearly idle worker then
used 0.3 cores. After a short sleep, these machines run the same code many times slower, presumably from cold caches:

| CPU time for 4 rows | In a loop | After a 2 ms sleep |
| --- | --- | --- |
| Nothing | 0 µs | 115 µs |
| Tower model in NumPy | 10 µs | 222 µs |
| Hub model in ONNX Runtime | 21 µs | 414 µs |
| Whole hub batch | 59 µs | 614 µs |

## Tower

One tower at 2,000 separate requests/s, with training and sync, two runs each:

| `client_poll_ms` | Cores | Local p99.9 |
| --- | --- | --- |
| 0 | 0.27, 0.33 | 2.2, 5.4 ms |
| 3 | 0.23, 0.25 | 5.3, 6.1 ms |
| 5 (default) | 0.20, 0.22 | 6.9, 7.3 ms |

The target of 0.10 cores is missed. A bare loop that only sleeps 5 ms, reads, runs the model and writes takes 0.06.
The profile of the rest is flat. Where eight towers share a process, and therefore their wake-ups, each takes 0.08
cores at 40% escalations and four rows per request.

Polling first applied to any connection with requests less than one interval apart. That limited a client that waits
for each response to 285 requests/s. A connection is now polled only after one read has returned two frames.

## Hub

The worker of `baseline` against the current one, in otherwise equal code, alternating, in rows per CPU-second:

| Load | `baseline` worker | Current worker |
| --- | --- | --- |
| 80,000 requests/s of 1 row | 37,700, 37,400, 37,200 | 51,800, 48,000, 49,600 |
| 60,000 requests/s of 4 rows | 118,900, 117,200, 112,900 | 143,600, 140,200, 140,800 |

| Change | Its own gain |
| --- | --- |
| `recvmmsg` and `sendmmsg` | About 3 µs per datagram at 1 row, and 1.5 µs at 4 |
| At most 256 rows per model call | 2.1 to 1.3 µs per row for a batch of 2,048 |
| Waiting 2.5 ms after a batch, instead of starting one every 2 ms | Not measured alone |
| 8-bit arithmetic in the 256 by 256 layer | None (1.33 against 1.29 µs per row); not used |
| NumPy instead of ONNX Runtime | Twice as slow; not used |
| ChaCha20-Poly1305 or OCB instead of AES-GCM | 1.3 and 1.0 µs per call against 0.8; not used |

The first load generator used the full tower link and could not exceed 72,000 requests/s. It now encrypts before each
step and never sleeps, for the peers too.

`bench hub` reaches 4.0 to 4.3 times mosec at 1 row and 3.0 to 3.2 times at 4 rows, against a target of 5. At 4 rows,
a saturated worker spent 30% in the kernel (on loopback this includes delivery to the receiver), 24% in the model, 14%
in AES-GCM calls and the rest in Python and NumPy. Removing all of that rest would give about 1.45 times the present
rate, so 5 times at 4 rows also needs a cheaper network path. [hub-datagram-cost.md](hub-datagram-cost.md) continues from there.

## `hub_peak`

150 towers, 124,000 escalations/s, 2 Mbps links, 32 cores, three runs each. The first guess was that the hub exhausted
its quota. A larger quota changed nothing, and the hub used less than half of it: the lab's real-time relays preempted
the workers that woke them.

| Step | On time |
| --- | --- |
| Hubs share CPUs with the relays | 45%, 47%, 52% |
| One CPU reserved for each hub machine | 95.3%, 99.3%, 98.6% |
| `batch_window_ms = 9`, which halves the datagrams | 99.82%, 99.80%, 99.98%; another series gave 99.12%, 99.97%, 98.95% |
| Worker loop at a higher priority than the control process | 99.96%, 99.99%, 99.99% |

Before the last step, nearly all misses were in the two seconds in which every tower started its download.

The longer window costs latency: escalated p99.9 is about 45 ms, against 33 to 39 ms outside the rollout with the
default. A datagram of eight rows takes 4.4 ms at 2 Mbps. With 100 Mbps physical links, the default window and a quota
of one core per machine, p99.9 was 26.5, 29.3 and 30.3 ms, and one row of six million was late.

### Reaching 30 ms at 2 Mbps

Towers escalate between 600 and 1,100 rows/s, which takes up to 63% of an uplink. Replaying the recorded arrivals through
a 2 Mbps FIFO, with no batching and no processing time, gives a p99.9 of 26.7 ms. The target leaves 3.3 ms for everything else.

Runs of 14 s on an idle 32-core VM, with `poll_idle_cpus` except in the first line:

| `client_poll_ms`, `batch_window_ms`, `hub_poll_ms` | Escalated p99.9 | Hub cores | Cores of all towers |
| --- | --- | --- | --- |
| 5, 9, 2.5 | 46.8, 43.9, 44.4 ms | 1.35 | 11.7 |
| 2, 0, 2 (the tower processes nearly saturate) | 36.8, 32.6, 31.3 ms | 1.47 | 15.1 |
| 4, 0, 1 | 30.1 ms | 1.62 | 12.2 |
| 3, 0, 1.5 (chosen) | 30.3 ms | 1.53 | 13.3 |
| The same, once towers read responses before they hedge | 28.8, 28.5 ms | 1.45 | 13.4 |
| The same, once hedges wait for the uplink's queue; 30 s | 28.0, 28.3 ms | 1.40 | 12.9 |
| 5, 4, 2.5 (the defaults), with that code | 38.7 ms | 1.3 | 11.4 |

The two lines before the last each had a third run, during which the host withheld the VM's CPUs for 36 and 16 s in total,
against about 1 s in the others. They gave 50.1 ms with 7,732 `deadline` violations, and 37.7 ms with 61. The run of the
defaults directly followed those.

A burst that queued on the uplink looked overdue, and its hedge lengthened that queue. In the replay, hedging 1.2% of the batches
took p99.9 from 28.0 to 32.4 ms. Eight real towers at 44% escalations gave 29.3 ms without hedging and 34.2 ms with it. The hedge
timer now allows for the queue of a link at the budget's rate, but never so long that a second attempt would miss the deadline,
which gives 28.4 ms in the replay. At full size the gain was only 0.5 ms. Datagrams of at most 6 rows, oldest first, gained nothing
in the replay.
