# The lease and the commits under the hubs' load

## Problem

One event loop on each site serves the hubs, renews the lease, carries etcd's traffic and commits. [At 200 hubs](core-200-hubs.md) leases were lost without a fault, and `status` took
up to 12 s. At 500 no cluster formed. [At 9,000 real towers](time-profile.md) the loop was 65 to 82% busy on the site that had taken over.

Unless marked, figures are from a shared AMD EPYC machine whose other CPUs were busy. Its speed varied by a factor of two, so counts and shares are more reliable than times.
A patched daemon counted each method's calls and time, the handshakes, and the loop's lag.

## Causes

| Symptom | Cause | Evidence |
| --- | --- | --- |
| `status` took 11.6 s, and two sites needed 24 s to start etcd at 200 hubs | The kernel's accept queue is FIFO, and the loop took one connection per iteration. Operators and core nodes waited behind all hubs' handshakes | Inferred: both delays ended with the first three changes below |
| Without a leader, the load rose | A machine that both sites had refused asked each again through the other. Each such call is two POSTs, on the budget that also carries the calls which form the cluster | 60 relayed calls a second at 60 hubs |
| The surviving site was far busier than the first | A machine that cannot reach a site refuses its towers, so that they try another machine. With a site down, every tower moved at every report, and so was always sent in full | Reports took 35 to 40% of the time in an outage, and 5 to 15% otherwise |
| The leader lost its lease although its heartbeats succeeded | It served only 25 to 110 of 750 reports a second, so its towers counted as disconnected. The other site heard more than twice as many, and took over by design | Seen once at 500 hubs, after the first changes. The takeover rule is inferred from the counts |
| A quorum write began with a handshake for each machine | Channels closed after 60 s, and a period has 900 | 8% of the leader's samples in a window with one write |
| Stalls of up to 1.3 s after each commit | The trial ranked 60,000 towers on the loop | Stack samples of the stalls |

Of the additions of 0.6.0, the calls to machines that do not report amplified the fourth cause, and cost nothing otherwise. Neither the larger release nor the invariants of a commit appeared in a profile.

## Options

| Option | Result |
| --- | --- |
| A second process renews the lease | Not built. It needs a liveness signal from the loop, so it only lengthens the timeout. Commits and `status` would still wait, and it would not have prevented the one loss that was traced |
| A second process terminates TLS and batches the calls | Not built. It would take about half of the loop's work to another CPU. But core nodes and operators would share its port with the hubs, so it needs the same queues. It is the next step beyond 500 hubs |
| **Bound the hubs' time in each iteration (chosen)** | The heartbeat stays on the loop, so a hung leader still loses its lease after `leader_timeout_s`. Fencing is unchanged |

## Changes

| Change | Its own gain |
| --- | --- |
| Hubs' calls start in at most 3 ms of an iteration, by weighted fair queueing. They had been admitted by count | Not separated from the next two. With all three, etcd started within 3 s at 500 hubs. On a saturated site the median lag is 10 to 30 ms |
| The site accepts every connection at once, and peeks at its ClientHello. Operators and core nodes mark theirs with ALPN. Other handshakes queue, and are dropped shortly before their caller's timeout | `status` during an import at 200 hubs: 1.6, 11.6, 1.8 s before, and 1.2, 1.5, 1.1 s after, in one run each |
| No relay to a site that has refused the call, or has answered another one since | At a start with 60 hubs: 60 relayed calls a second before, and at most 11 after. The faster start explains part of that |
| The leader tells the machines when the other site is silent, and they keep their towers | Reports in an outage at 9,000 towers: 35 to 40% of the time before, and 6 to 19% after, with the masks below. The daemon used 0.84 and 0.72 cores, and accepted 13,749 and 20,988 deltas |
| A site adds its own queueing delay to each interval of the disconnect timeout, and then asks for fewer changed towers | No lease was lost in any later run |
| Both sites ping every machine's channel every 30 s | A write starts no handshake. Not timed |
| Unchanged towers are a bit mask, in the report and in the record of contacts | A report of 100 towers, 3 of them in full: 181, 146, 149 µs before, and 71, 61, 64 after. 4.1 and 2.8 kB |
| A repeated registry read is compared as bytes | 333, 261, 264 µs, and 10, 8, 8 |
| The settings versions are scanned only after a change | 10 to 12 ms every 2 s, and 0.03 |
| Metrics are formatted without `prometheus_client`, whose text a test compares | 27,600 samples: 211, 188, 173 ms, and 88, 91, 80 |

The last four rows alternate the old and the new code in one process without a network, at 200 hubs. Not timed alone: the ranking runs in a thread; a call on an open channel does not read the
credential files; a push keeps the summaries of unchanged hubs; the collector's threshold follows the number of machines.

**What failed.** The first weights gave reports an eighth of the polls' rate, and so caused the takeover above. Handshakes at a twenty-fourth timed out, which sent hubs to the relay.
A higher threshold makes collections rarer but longer: one took 1 s at 500 hubs. Those that were sampled freed under 1% of the objects.

## Result

`tools/measure_core_failover.py --period-s 900 --start-s 10 --skip-outage`, on a quiet machine of 32 cores. The commits are `b91656bf` and `7d87cfb5`, which also has changes to the quorum writes.
Times are in seconds. **The comparison is unequal:** the run with 500 hubs kept 16 more CPUs busy beside the new code only.

| 200 hubs, 60,000 towers, one CPU; three alternating runs | Before | After |
| --- | --- | --- |
| Leases lost | 0, 0, 0 | 0, 0, 0 |
| Slowest `status` | 1.27, 1.37, 1.06 | 1.41, 1.42, 1.48 |
| Slowest metrics during an import | 5.6, 4.4, 4.3 | 1.7, 0.9, 1.0 |
| The daemon's cores between rounds | 0.57, 0.58, 0.52 | 0.60, 0.53, 0.57 |
| The slower of two rollbacks, to the last machine | 2.1, 2.0, 1.8 | 1.7, 1.5, 1.5 |

So a quiet machine does not saturate the old code at 200 hubs, and **these runs show no saving of CPU time.** With a busy loop on each site's CPU, neither version finished within the 195 s that a run had.
That also ended two of the three runs with 500 hubs, before they printed anything.

| Single runs | Leases lost | `status` | `publish`: committed; confirmed | Rollbacks: committed; at the last machine |
| --- | --- | --- | --- | --- |
| 500 hubs, 75,000 towers, two CPUs; the quiet machine | 0 | 0.9 to 1.4 | 8.8; 31 | 0.35, 0.25; 1.4, 2.0 |
| 500 hubs, 50,000 towers, one CPU; the simulated hubs were saturated too | 0 | 1.4 to 2.2 | 12; 115 | 2.0; 6.0. The phase's 150 s ended before the second |
| 200 hubs, half a CPU | 0 | 1.3 to 2.2 | 13; 79 | 1.5, 0.9; 6.7, 6.2 |
| The same before | 0 | 4.7 to 27, and one failed | 21; 92 | None within the phase. 607 polls failed, against none |

With 9,000 real towers, one run before and one after, on different machines and with other changes, the main thread's share of py-spy's samples was:

| In windows of 30 s | `b91656bf` | `c566b1cb` |
| --- | --- | --- |
| The first leader | 37 to 46% | **47 to 58%** |
| The site that took over | 65 to 80% | 42 to 70% |

No lease was lost without a fault in either. Why the first leader was busier was not traced. uvloop's own frame has 8 to 15 points, and the summary pass 3 to 8.

## What stands in the way

- **`status` takes over 1.5 s on a saturated site.** Starting Python takes 0.6 to 0.7 s, renewing the summaries of changed hubs up to 0.4 s, and the calls pass an estimated 30 iterations.
- **The number of calls.** At 500 hubs the handlers take about 20% of a follower's time, and the loop 60%. The rest is mostly TLS, WebSocket and task overhead of 700 reports a second, with no item above 7%.
  One report for each hub would save two thirds of those calls.
- **The site's own calls bypass the queue.** While hubs download an import, the quorum write repeats its held calls at 150 to 400 a second.
- **A single step can still stall the loop,** such as a collection or a large decode in a thread. The longest was 1.2 s, and the lease allows 3.5. The old code lost no lease in these runs either.
- With a period of 30 s, offers of delta IDs take up to a quarter of the loop after a failover. Caching their hashes gained only 3 to 8% of that, and was dropped.
- A new fleet's first recovery took 45 s at 500 hubs, because every machine polls both sites until it ends.
