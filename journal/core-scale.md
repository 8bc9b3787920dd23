# A core that 9,000 towers do not saturate

## Problem

In the run of [time-profile.md](time-profile.md), a rollback needed 45 s to reach the towers, folds 5 to 18 s to become final, and `publish` 230 s.
22 of 38 `status` calls failed. `tools/measure_core_failover.py` had predicted none of that ([core-load.md](core-load.md)).

All figures here are from a shared Intel Xeon (Emerald Rapids) virtual machine, and are single runs unless several are given.

## Why the tool had missed it

- Its towers sent only 1,000 distinct reports. The site's cache of decoded reports is keyed by their bytes, so the summaries hardly decoded anything.
- The reports lacked costs, comparisons and action counts, and every tower ran the head, so no canary had control towers.
- It timed no command and no fold.

With those corrected, and a busy loop on each site's CPU, the old code fails as the fleet did: see the first row of the last table.

## Causes

| Symptom | Cause | Evidence |
| --- | --- | --- |
| The rollback took 6 s to commit | 1.3 s passed before the handler logged the command, and 4.3 s more before the swap. The handler sums the scores of all towers for the history, which stalls the loop for 0.3 s per served generation. Its steps in threads, its quorum calls and the copy to the witness then each wait for loop iterations with other such stalls | The log has the two intervals. The stall is measured; the split of the 4.3 s is inferred from the code |
| `publish` starved | Each attempt begins with a status call that has 3 s. Its timeout closes the connection, so the next attempt waits again behind the hubs' handshakes. The timeout never grew, and the lab retries for 300 s | For 200 s, the leader's profile has no sample in the importer or in an upload. In the tool, the old code's `publish` ends with that timeout |
| Handshakes took 5 to 8% of both sites, at all times | HTTP/1.1 needs a connection for each concurrent call, and another after each timeout. The registry client also repeated any read that took 0.3 s on three more routes, and then cancelled the others | A new connection costs the server 2.1 to 3.0 ms, as much as eight calls |
| 15% in the decoding of requests | Partly garbage collection. The objects of pending calls survive into the old generation | Collections took 0.05 to 0.09 cores, with pauses of 0.1 s |

`publish` also repeated its check of the model sizes, which visits every tower. Alone, the check takes 0.06 s at 9,000 towers and 0.4 s at 60,000, so a cache for it was first dropped.
On a site with 60,000 towers, the checks had 15% of a profile's samples. With the cache, the import committed after 5.5 s instead of 8.7.

The first growing timeouts for `publish` were 3, 3, 6 and 12 s. The third probe of a paused leader then delayed the import on its successor by 3 s, and `core_failover` had too few releases. They now grow after four probes.

## What must scale with the towers

A trial compares at most 100 towers with 100 others. Everything else needs either a few fields of every tower at once, or sums that may be old.

| Option | Result |
| --- | --- |
| Hubs aggregate | Not built. 600 partial sums every 2 s would cost about as much as 1,000 reports a second, and would be fresher. But a tower that changes machines is counted twice, and hubs of 0.4.3 need a second path |
| Columns in NumPy | Not built. Decoding alone is a third of a tower's cost, so 30,000 reports a second are too many in any layout |
| One paced pass for all readers, at 2,000 towers a second | **Worse:** 0.39 cores instead of 0.34. A tower costs 115 µs, twice the estimate, and the pass summed scores and metrics twice as often as their readers had |
| Hubs send a report only on a change, on request or once per interval, and the pass visits 1,000 towers a second (chosen) | See below. The summary was already cached for 1 ms per tower |

An earlier design also sent a tower's last reports before each change of generation, for its baseline. The tests of trials pass without them, also when
the interval is forced to 30 s. A control tower's first report must be recent, though, or its rise includes the time before the activation.

The first version renewed a hub's summary on demand whenever towers connected or disconnected. That was a new feedback loop: on a saturated site reports are late,
towers flap, and the renewals took 36% of the loop. They now end after 0.3 s.

## Each change by itself

Cores for reports, the summary, and the scores and metrics every 10 s, in one process without a network:

| Version | Towers | Total | Reports | Summary | Metrics | Scores | Stall for the scores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 9,000 | 0.34 | 0.083 | 0.15 | 0.080 | 0.026 | 283 ms |
| One pass at 2,000 towers/s | 9,000 | 0.39 | 0.108 | 0.27 | 0.014 | 0 | 1 ms |
| Hubs omit unchanged reports | 9,000 | 0.30 | 0.055 | 0.23 | 0.015 | 0 | 1 ms |
| 1,000 towers/s, and half the merges of comparisons | 9,000 | 0.17 | 0.034 | 0.12 | 0.014 | 0 | 1 ms |
| Before | 60,000 | 1.10 | 0.49 | 0.13 | 0.46 | 0.034 | 1,013 ms |
| After | 60,000 | 0.24 | 0.094 | 0.12 | 0.030 | 0 | 1 ms |
| After | 150,000 | 0.52 | 0.24 | 0.18 | 0.10 | 0 | 3 ms |

On a daemon, the pass is also limited to 8% of the time. What still follows the towers is 2.3 µs for each ID in a report, mostly cache misses.

| Change | Before | After |
| --- | --- | --- |
| One WebSocket for small calls: CPU time of a call on the server; three alternating runs | 0.36, 0.37, 0.26 ms | 0.19, 0.10, 0.16 ms |
| The same on the client, which a quorum write makes the core | 0.54, 0.56, 0.41 ms | 0.27, 0.15, 0.23 ms |
| The same, a new connection on the server | 3.0, 2.3, 2.1 ms | 3.2, 2.8, 2.7 ms |
| The young generation of the garbage collector has 50,000 objects | 0.03 to 0.07 cores on the leader | Under 0.01 on average |
| One machine polls for its hub: polls a second with 60 and 200 hubs, computed | 180 and 600 | 100 and 240 |

Not timed alone: release calls have their own admission queue; metrics are formatted 500 samples at a time; a commit that keeps the ledger does not decode it again; the stages of a trial
share one ranking, and stop reading it at 100 towers; the values that are read for all towers are fields.

Reading the registry less often in a large fleet was dropped, because a hub that is cut off knows only the moves from its last read.

## The whole site

`measure_core_failover.py --skip-outage --competitor-count 1`: 60 hubs, 9,000 towers, a period of 30 s. A site has half of a CPU, and a third while its child process folds or validates.
The rows are cumulative, and the tool was corrected between them, so some lack a figure. Times are in seconds.

| Version | Fold, commit to final | Slowest `status` | Failed polls | `publish`, to the commit | Rollback, to the commit and to the last hub |
| --- | --- | --- | --- | --- | --- |
| Before, two runs | 12.9 to 17.7 | 3 of 6 failed, in each | 1,507 and 1,716 | Failed | Not reached |
| Bounded telemetry, shared polls, the collector's threshold | 3.6, 5.5 | 1.6 | 0 | 26 to the confirmation | |
| One WebSocket | 2.9, 3.2 | 6.3 | 0 | 12.1 | 6.6, 7.0 |
| A rollback pauses reports and batches | 3.3 | 4.9 | 0 | 12.7 | 7.9, 10.7 |
| The site's other commits wait for a rollback | 3.0, and 6.1 during `publish` | 1.8 | 0 | 24.1 | 1.5, 2.8 |

The pause alone gained nothing. The log of that run showed three attempts: the site's own background commits had replaced the state during the first two, which took 2.3 and 4.1 s.
The last run had one attempt of 0.4 s, and no fold at that moment, so it does not separate the two changes. A test shows the second.

With 200 hubs, 60,000 towers, a period of 900 s and a whole CPU:

| Version | Cores between rounds | Peak memory | `status` | Rollback, to the commit and to the last hub |
| --- | --- | --- | --- | --- |
| Bounded telemetry with unlimited renewals, over HTTP/1.1 | Saturated from the start of the hubs on, with up to 200 handshakes a second | 1.1 GB | 7 of 8 failed | Not reached |
| One WebSocket and limited renewals, 25 s after the start | 0.68 | 1.7 GB | 1.1 to 5.3 | 0.3, 1.9 |
| Final, 25 s after the start | 0.75 | 1.2 GB | 1.1 to 1.9 | 0.2, 1.0 |
| Final, 110 s after the start | 0.51 | 1.6 GB | 1.0 to 1.8 | 0.3, 3.1, while other work starved the simulated hubs |

`bench core --hubs 200` committed 30,000 deltas 13.6 s after the last batch, with 988 MB. A round of 60,000 deltas, and a site with 500 hubs, have not run: the simulated hubs would need more than the eight CPUs.
In the one run with an outage, other work starved the simulated hubs from the failover on, so it shows only that the second site took over and answered `status`.

## What stands in the way

- **A fold needs 3 s instead of 2 on half a core.** It causes about 700 blob reads, 100 handshakes for them, 500 polls and manifest reads, and two quorum writes of two rounds each.
  Transfers still use one connection per call. The simulated hubs, 36 machines to a process, add a delay that was not separated.
- **A rollback needs three calls of every machine:** the watch, the poll and the manifests. A watch that carried the release would need one.
- **An import starts over when a fold commits first,** and each attempt starts a process for its validation.
- **Half a core at 200 hubs:** about 0.2 for 300 reports a second, 0.08 for the pass, and 0.03 each for metrics, the registry and etcd.
  Sending only the changes of a machine's set of towers would save the cost of the IDs.
- After a site starts, a request renews only a few hubs. With 60,000 towers, `status` showed old figures for about 70 s.
