# The hub's cost per datagram

`bench hub` reached 3.6 times mosec at 1 row per request and 3.3 times at 4, against a target of 5. Unless stated, a figure
is one run on a 32-vCPU AMD EPYC VM that had other load, so a difference below 5% is noise.

## Roofline

| Measurement | Result |
| --- | --- |
| The model, 256 rows per call | 1.0 µs per row on some vCPUs and 1.9 on others at the same moment, presumably from a busy SMT sibling |
| One AES-GCM call | 0.85 µs for 138 bytes, 1.05 µs for 525 |
| `recvmmsg` | 1.4 µs per datagram |
| `sendmmsg`, which on loopback includes delivery | 10 µs per datagram |
| A dependent load | 7 ns within 512 KiB; 200 ns beyond 2 MiB; 70 to 170 ns after a 2.5 ms sleep |

Receiving, decrypting and the model need 6.5 to 10 µs for a request of 4 rows. That is 400,000 to 620,000 rows per CPU-second,
or about 10 times mosec, before any response is sent. A saturated worker now takes 13 µs: model 5.1, receiving 2.0,
authentication 2.0, decoding and encoding 1.9, softmax 0.3, sealing 1.0 and sending 0.7.

## Changes

Rows per CPU-second near saturation, in some steps beyond the latency limit. Each line includes those above it.

| Change | 1 row | 4 rows |
| --- | --- | --- |
| Before | 49,000 | 129,000 |
| One datagram for a batch's responses to a session; batches of 1,024 instead of 512; no wait after a full batch | 82,000 | 161,000 |
| Receiving, decrypting and decoding 64 datagrams at a time, so that their five copies stay in L2 | 82,000 | 196,000 |
| Fixed `malloc` thresholds, which remove 300 page faults per batch | Not measured | 226,000 |
| Fewer objects per request in the session table | 109,000 (batches of 2,048) | Within noise |
| 150 connections in the benchmark instead of 450 | Not measured alone | About 12% more, from the stage times |

The last line corrects the benchmark. Each client spread its requests over three sessions, while a peer's client has one
connection. With 450 connections, one whole run gave ratios of 8.2 and 4.1.

**Coalescing is most of the gain, and a fleet rarely triggers it.** A benchmark connection sends over 1,000 requests a second,
for the peers too, whose responses can share a TCP segment. A real tower batches its rows into about 250 datagrams a second and
spreads them over all workers. In a replay of the arrivals of `hub_peak`, coalescing saves 4% of the responses. It matters
where rows are too wide to share a datagram, and after a stall. With it disabled, the final code reaches 57,000 and 150,000
rows per CPU-second, about 4 and 3.3 times mosec.

## Result

| Run | 1 row | Ratio | 4 rows | Ratio |
| --- | --- | --- | --- | --- |
| Machine with other load | 98,800 | 6.2 | 233,200 | 5.3 |
| Idle machine | 155,700 | 8.4 | 304,300 | 5.2 |
| Idle machine | 128,800 | 6.5 | 263,200 | **4.2** |

At mosec's best request rate, the ratios are 2.2 to 3.2. A benchmark connection stays with its worker, so the worker on the slowest
vCPU sets the highest passing rate, and the others then run smaller batches. In the third run, p99 was 9 ms at 147,000 requests/s
and 37 ms at 163,000. One, two and three workers kept p99 within 40 ms at 200,000, 400,000 and 600,000 rows/s, and missed it at 20% more.

## What failed

| Option | Result |
| --- | --- |
| Decoding a batch with NumPy gathers instead of slices | 0.3 µs less per request at 1,024, but 150 µs more per batch of 30, which is the usual size |
| List comprehensions for the responses | 0.05 µs less per request |
| Always waiting `hub_poll_ms` after a batch | 4 to 11% more rows per CPU-second at 150,000 requests/s, for a p99 of about 30 ms instead of 15 to 22 |
| Shortening that wait by the model's time only | 4%, with more expired requests |
| Batches of 2,048 | At 4 rows they exceed `hub_batch_limit_ms` (computed) |
| `decrypt_into`; AES-OCB | No gain; 7 to 40% slower |
| The layers as 1 by 1 convolutions, which fuse bias and ReLU | 5 to 12% of the model, or 2 to 5% of the worker; not worth a second graph form |
| 96 or 1,024 rows per model call; huge pages for the heap | Within noise |

Tower-to-worker affinity was not built. A real tower seldom has two datagrams in one batch even then.

## Three small gains on a newer CPU

The ratio at 4 rows was still 4.0 to 4.7. The figures below are from 7 vCPUs of a busy AMD EPYC (Zen 5) VM, whose speed varied by
20% between runs. Each variant therefore alternated with the others every few batches, which resolves about 1%.

A worker at 430 requests of 4 rows per batch took 12.7 µs per request: model 4.9, softmax and copies 0.7, `recvmmsg` 1.1,
authentication 2.2, decoding and encoding 1.0, sealing 1.0, sending 1.2 and the rest 0.6. The model, the kernel and the AES-GCM calls
are about 8.4 µs of that. The other Python is about 40 operations per request, none of which takes more than 2.5%.

| Change | Its own gain at 300 to 800 requests per batch | At 25, as in `hub_peak` |
| --- | --- | --- |
| `RequestBatch` decodes and encodes with fewer objects, and does not concatenate the result of a single model call | 0 to 2% | 2% |
| One dictionary instead of two for grouping the responses | 1 to 3% | 1 to 2% |
| The layers as 1 by 1 convolutions, for the peers too | 1 to 3% | None |
| A period that grows with the batch's datagram count (`compute_idle_time_s`) | 4.3, 2.8 and 2.2% at 135,000, 170,000 and 200,000 requests/s | None |

The last two had been rejected above, and are kept now because nothing larger is left. Both are trade-offs:

- Convolutions take 2 µs more for one row and break even at about 48 rows. With widths of 30-100-100-7 they were slower at every
  batch size, so only widths that are multiples of 16 use them.
- The longer period raises p99 from about 10 to 13 ms at 165,000 requests/s. Like coalescing, it needs datagram rates that 150 real
  towers do not reach. After a batch of 25 datagrams, the wait is at most 7% of `hub_poll_ms` longer, and never exceeds it.

| What failed | Result |
| --- | --- |
| Always waiting `hub_poll_ms` | 12% at 135,000 requests/s, but twice the p99, and no gain at the best passing rate |
| 8-bit arithmetic in the 256 by 256 layer | 27% of the model, but logits change by up to 0.03, and the benchmark's tolerance is 0.001 |
| OpenBLAS for that layer | 0.77 µs per row against 0.69; both are bound by the FMA units |
| Huge pages for the heap; a larger `tcache_count` | 1 to 2%; below 1% |
| `PYTHONMALLOC=malloc` with huge pages | 3 to 13% slower |
| Decrypting straight from the receive buffer | 1 to 2% for large batches and none for small ones; it would couple the session table to the socket |
| No garbage collection; 128 or 256 datagrams per `recvmmsg`; 96 to 240 rows per model call | Within noise, or slower |
| The replay window, decoding and coalescing in NumPy | Estimated to save 10% of a large batch and to add 25% to a batch of 25. It was [built later](#a-columnar-worker) |
| The control process | 0.018 core with 150 idle towers and 0.012 without; its profile is flat |

Whole runs of `bench hub`, in order, in rows per CPU-second. "Before" is `52b2f73` and "After" is `3bae236`.

| Code | 1 row | mosec | Ratio | 4 rows | mosec | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 121,600 | 11,700 | 10.4 | 256,700 | 42,900 | 6.0 |
| All four changes, with huge pages | 135,400 | 14,700 | 9.2 | 279,600 | 44,200 | 6.3 |
| The first two changes | 115,900 | 16,800 | 6.9 | 246,200 | 66,300 | **3.7** |
| After | 144,400 | 17,400 | 8.3 | 288,600 | 62,600 | **4.6** |
| Before | 106,800 | 16,400 | 6.5 | 232,900 | 53,700 | **4.3** |
| After | 130,400 | 16,400 | 7.9 | 281,700 | 72,300 | **3.9** |
| Before | 127,800 | 16,400 | 7.8 | 287,200 | 60,200 | **4.8** |
| After | 160,300 | 18,200 | 8.8 | 334,000 | 57,600 | 5.8 |

The target at 4 rows is met in one of three runs. The first two ratios are high only because mosec missed the latency limit at low
rates. Against its best run, a ratio of 5 allows 11.1 µs per request, and the hub took 12.0 to 14.2.

## A columnar worker

`perf` divided a worker's time at 170,000 requests/s of 4 rows: ONNX Runtime 33%, the interpreter 28%, the kernel 14%, libc 9%,
`cryptography` 9% and NumPy 4%. The interpreter and `malloc` suggested 25% of headroom, so `b64f050` removed every object per request
except the arguments and result of its AES-GCM call. Datagrams are the padded rows of one array. NumPy checks expiry and replay,
gathers the rows, scatters the results and writes the coalesced MessagePack. The wire format is the same.

Separate runs cannot resolve such differences. All variants were therefore loaded into the benchmark's three live workers, which switched
between them every 120 ms, with every answer checked. Two copies of the same code differed by 1% at the highest rate and by up to 6%
at the lowest. The figures are the worker's CPU time per request, relative to the list-based worker in the same run.

| Variant | 12,000/s of 1 row (normal load) | 30,000/s of 4 (like `hub_peak`) | 160,000/s of 4 (benchmark) |
| --- | --- | --- | --- |
| List-based worker | 59-71 µs | 37-39 µs | 15-16 µs |
| Columnar decoding and encoding | +7% | +4% | -1% |
| Also coalescing | +13 to +21% | +6 to +8% | -2 to -4% |
| Also expiry and replay, as a prototype that ignores forged and duplicate datagrams | +13 to +23% | +6 to +9% | -9 to -10% |
| The same with all checks (`b64f050`) | +21% | +11% | -6 to -7% |
| Lists, with fewer slices, no tuple per request and a shorter softmax | -5% | -1% | -2% |

**The columnar worker was reverted.** It wins only at five times the datagram rate of a real hub's peak. After a sleep, its dozens of additional
NumPy calls cost more than the loops over a batch of 40. The last row was not kept either, because it couples the socket, the session table and
the worker for a gain near the resolution of the method.

The profile misled because removing an operation mostly moves its cache misses to the next one. Faster interpreters show the same:

| Other attempt | Result at the benchmark's rate |
| --- | --- |
| Debian's CPython 3.11, built with profile-guided optimization; CPython 3.14 | 3.5% and 5% less time, in a test loop; no gain for batches of 25 |
| `hub_poll_ms = 10` | 281,000 instead of 266,000 rows per CPU-second, at twice the p99 |
| 120 rows per model call | 1% more time |

With mosec and the hub measured in alternating steps of 3 s, eight pairs gave ratios of 4.7 to 5.3 at 4 rows. The three pairs in which both
met the latency limit gave 4.9, 4.8 and 5.1. The ratio is thus about 5, and the spread of whole runs is mostly the host's drift.

## Three wrong answers in the hub benchmark

The rollout step of `bench hub` once reported three wrong answers. The first suspects were the scheduler's partial answers. The cause was the
load generator: it numbered its messages from zero in every step, on sessions that last for all steps. A worker treats a repeated
message ID as a copy, so it returned an answer of generation 1 from an earlier step to a request for generation 2. Two steps
at 1,000 requests/s gave 19 such answers, and none once the IDs were unique. A tower has one counter for its whole process, and its sessions end with it.

With that correction, three runs on an EPYC gave 2.1 to 2.3 times mosec at one row, and 1.8 to 2.2 at four. One run of `b20853d` on the same
machine gave 2.5 and 2.6, so most of the fall from earlier ratios is the host, on which mosec is three times as fast. The rest is real:
33,600 against 41,500 rows per CPU-second at one row, and 114,000 against 157,000 at four. The probable causes, which were not timed
apart, are one system call per datagram and the cache of message IDs. The benchmark sends no copies and follows no advice, so it gains nothing from either design change.
