# The core under a whole fleet's calls

## Problem

In the run with 9,000 towers, the leading site and its etcd member used 0.8 to 1.2 cores after a failover
([fleet-scale.md](fleet-scale.md)). Repeated delta offers were blamed and reduced, without a measurement.

`tools/measure_core_failover.py` runs the production sync, delta and telemetry code of 180 hub machines against three real
core nodes, over TLS, and stops the leader for 40 s. Like the fleet run, it compresses a period to 20 s. Unlike it, hubs poll
at the default 1 s instead of 5 s, and links have no delay. All runs share 4 cores with the hubs, which use 2 to 2.6 of them.

## Profile

With the offers already reduced, the site still used 0.87 to 0.97 core during the outage. **There was no single cause.**
Shares of the event loop's samples, from one profile before and one after; the changes were not timed separately:

| Work | Follows | Before | After | Change |
| --- | --- | --- | --- | --- |
| Storing tower reports | Towers | 11% | 5-7% | Rates and totals are computed when someone reads them |
| Canary verdicts | Towers | 6% | 3% | At most 4,500 reports are evaluated per second |
| Counting towers for the heartbeat | Towers | 4% | under 1% | Connected towers are kept in order of their last report |
| Offers | Towers, per period | 6% | 4% | A repeated offer changes no record |
| Decoding requests | Towers | 8% | 7% | None that mattered |
| TLS, HTTP, the event loop, etcd's tunnel | Hubs | The rest | The rest | At most 10 quorum reads a second; certificate dates are cached |

## Result

Cores of the surviving site during the outage. Each figure is one run; the pairs with 9,000 towers alternated.

| Version | Towers | Period | Daemon | etcd |
| --- | --- | --- | --- | --- |
| Before | 9,000 | 20 s | 0.74, 0.81, 0.83 | 0.13, 0.16, 0.07 |
| After | 9,000 | 20 s | 0.54, 0.62, 0.62 | 0.07, 0.08, 0.08 |
| After | 900 | 20 s | 0.41 | 0.09 |
| After | 9,000 | 900 s, the default; no batch or commit in the interval | 0.34 | 0.09 |

In the 20 s after the other site returns, the daemon used 0.73, 0.84 and 0.84 before, and 0.52, 0.77 and 0.69 after.
Ten times the towers cost 1.5 times the CPU, so hubs dominate, but towers are not free. The remainder is mostly their
reports. Hubs could aggregate those, but `status` and the canary test need single towers. That was not built, because a site
at the default period is two-thirds idle and `report_interval_s` scales this cost.

## Duplicate batches

The takeover delay kept running while the core was unreachable, so after an outage of over 15 s a second machine uploaded
the same batch, and after 30 s the third. Failed attempts no longer count. At the default period, the same could happen
without any fault: a 41 MB batch takes over 12 s on one machine's share of the uplink, and machines ask the core only every
9 s. The default delay is now 45 s at that period. Both were found by reading and reproduced in virtual time. The tool does
not show them: its batches are small, and its 0 to 23 duplicates a run come with saturated hub processes.

## Polling a silent site

| Option | Result |
| --- | --- |
| Cancel a poll after 1.5 s | Each timeout costs a busy site a TLS handshake |
| Wait 6 s after a round without a response | A silent site blocks the polls of the other one for 6 s |
| Move on after 1.5 s, and leave the poll pending for 6 s (chosen) | A late response counts and keeps its connection |

At most two polls per site are pending. Without that limit, they would queue without bound for a small link budget.

## Growth of the ledger

Synthetic ledgers of 9,000 towers with 20, 60 and 260 boots each, two ranges a boot, gave the figures below
(one run each, on shared CPUs). The limits that they could reach:

- etcd holds only a hash, and blobs travel in chunks, so neither bounds the size. Towers never fetch the ledger.
- A hub's own ledger travels in one response of at most 64 MiB. With 300 towers and 260 boots it has 2.9 MB and decodes in 0.09 s.
- Decoding holds the GIL. With weekly restarts of every tower, the pause passes the 4 s leader timeout before the end of
  the fifth year. Leadership is not needed for safety, so that costs failovers, not a promise.

Tried on the largest ledger (7.3 s, 940 MB): disabling the garbage collector during the decode gives 2.8 s; keeping each
boot's ranges as `msgspec.Raw` gives 1.9 s and 380 MB with the same stored bytes. The second was not adopted, because hubs share the class
and would no longer validate a peer's ranges on receipt. Dropping old boots is unsafe, because a hub that was cut off may resubmit
a delta of any age. Reusing a boot ID after a restart is unsafe, because a tower with an old disk would repeat a delta ID.

## A saturated site

In the full fleet run, the leader's lease lapsed three times and 13 of 24 `status` calls exceeded 10 s. The tool had shown neither:
its reports lacked scores and histograms, its samples had 4 rows, and nobody polled. With those added, and each site on one CPU,
`status` failed there too. The lease did not lapse.

The first guess was that telemetry needs its own process. The profile again had no single cause: threads, mostly folding, 24%;
decoding and encoding calls 13%; summaries 6%; storing reports 5%; TLS handshakes 4%. Reading the code showed what turns load into delay:

| Cause | Change |
| --- | --- |
| Callers that shared a quorum read passed a lock, one per loop iteration. Hubs poll 180 times a second, so the queue grows once an iteration takes 5 ms, and `status` waits in it | They resume together |
| One iteration ran every hub call that had arrived. A heartbeat passes etcd's tunnel, and needs many iterations | A site starts one hub call per iteration, and skips those whose caller has disconnected |
| `status` waited 3 s for a dead first site | It asks both sites at once |
| The command imported all other commands | It imports one |

One run each, with a fold every 30 s. The changes were not timed separately. The run before them had no bytecode cache for this package,
which explains some of its time.

| Towers | Version | Each `status`, s | Slowest metrics, s | Lapses |
| --- | --- | --- | --- | --- |
| 9,000 | Before | 1.84, 1.93, 3.13, 1.69, 4.73, 4.53, failed, 4.67, 1.55, failed | 7.16 | 0 |
| 9,000 | After | 1.03, 1.15, 1.03, 1.13, 0.70, 1.13, 0.92, 0.94, 1.23, 2.08 | 1.92 | 0 |
| 18,000 | After | 1.67, 1.52, 1.52, 1.52, 1.06, 1.67, 1.19, 1.57, 1.51, 1.40 | 0.93 | 0 |

At 18,000 towers the simulated hubs saturated their five CPUs and submitted no batch after the failover, so that row understates the load.

## A storm of handshakes

With a busy loop on each site's CPU (`--competitor-count 1`), on a machine that other runs already slowed by half, the site
accepted **no batch in 105 s**, and 8 of 10 `status` calls failed. Counting calls and handshakes in the daemon showed a metastable
failure. A timeout closes its connection, so the next call needs a handshake, which costs as much as several calls. The loop accepts one
connection per iteration, and the admission lock started one call per *two* iterations. The queue grew to 30 s, every call in it
timed out, and the site did 130 handshakes a second and nothing else. The remedy of the previous section had made this possible.

One shortened run each, cumulative, with that busy loop:

| Change | Handshakes/s | Longest queue, s | Batches | `status`, s |
| --- | --- | --- | --- | --- |
| None | 130 | 31 | 0 | 7.8; four failed |
| One handshake per peer at a time, which outlives its caller | 100 | 30 | 0 | 2.4 to 4.3 |
| Up to 8 calls per iteration | 30 | 3.9 | 61 | 3.2 to 6.6; one failed |
| Only 4. Reports are stored encoded, and the tool adds the settings polls, whose timeout is 1.5 s | 55 | 5.1 | 20 | 3.7 to 8.8; one failed |
| 8 again. An answer extends the machine's other timeouts to 3 s | Follower 2, leader 30 | 3.7 | 66 | 1.2 to 8.5 |
| To 5 s, and a child process folds; a run of full length | Not counted | | 420 | 0.9 to 4.4; one of ten failed |

Answering queued calls with an error would also keep the connections. It was not built: hubs take an error for an outage, and try both sites and both relays.

The other changes, of which the first two were not timed alone on a running site:

| Change | Evidence |
| --- | --- |
| Reports are stored encoded | Decoding and storing took 26 µs per report on a running site, and 10 µs in a benchmark, which suggested cache misses. The benchmark shows no gain, and neither does the site's total CPU time. Peak memory fell from 855 to 770 MB. |
| New deltas are offered at most every 9 s | With a 30 s period, each machine had offered every second. Offers are now 15 to 40 calls a second instead of up to 180. |
| A child process folds large rounds | The fold was only 7% of the samples, but on two CPUs it stalled the loop for 0.4 s. In one pair of runs, the slowest `status` fell from 2.04 to 1.11 s. |
| Commands skip the fleet file's towers, and garbage collection during imports | With an empty `SSL_CERT_FILE` too, the imports fell from 0.63 to 0.43 s of CPU time. That variable saved 0.07 s and was removed, because trainer plug-ins inherit it. |
| The lab runs a core node at normal priority on a machine of its own | Reasoned, not measured: Linux wakes other processes on the CPU of an idle-priority one. |
