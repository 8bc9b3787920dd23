# Telemetry

The canary test needs each tower's counts within seconds, and operators need the same data. Scraping 9,000 towers would
put unbudgeted traffic on the backhaul, and would call down the tree.

Towers send cumulative counters instead of rates, so a report needs no retry and no deduplication. A report is 65 bytes
after a day at full load. Hubs forward reports without adding them up, because the canary test and the dashboard need
single towers. This is the one cost of the core that follows the tower count.

## Cost at the core

CPU time on one core of a busy machine, without the transport; three alternating runs:

| Tower state | Storing one report per tower | One summary |
| --- | --- | --- |
| Dataclass with lazily computed rates, 9,000 towers | 125 to 129 ms | 300 to 375 ms |
| Immutable struct outside garbage collection, rates computed on arrival | 71 to 112 ms | 59 to 109 ms |
| The same, 18,000 towers | 122 to 207 ms | 220 to 234 ms |

Lazy rates were meant to make storing cheaper when nobody watches. They did not. Immutable state also lets the summary run
in a thread.

The page draws one canvas per hub. With 9,000 towers it used 0.34 s of Chromium's main thread in 10 s.

## Two errors

**The on-time share.** Escalated divided by low-confidence decisions can exceed 100% in a 2 s window, because rows are in
flight at each report. The first version used escalated / (escalated + fallbacks). On an overloaded lab fleet it showed
0.26%: 7,485 `local_deadline` fallbacks per second counted as misses, although only 370 rows per second had low confidence.
Now the misses are low-confidence minus escalated, clamped to what the fallback counts allow. On another overloaded
fleet the dashboard then showed 87% while the clients' running total was 85 to 89%.

**A machine cut off from the core.** A tower stayed with any hub machine that accepted its reports, so a third of that
hub's towers would have looked disconnected. A machine that cannot reach a site now answers "retry later", and the tower
moves on.

## Log lines over 4 KB

The writer sent a line's first 4,096 bytes at once and queued the rest, so a kill between the two left half a line. Only
`handler_failed` and `node_failed` (tracebacks) and events that quote an error have unbounded fields; the longest line in the
logs of ordinary lab runs had 436 bytes. No event that the checker reads can be that long, but two readers were affected:

- The lab discards an unfinished line at the end of a pipe, so it would have missed a `handler_failed` just before a kill.
- In a file that is appended to across restarts (`2>>log.jsonl`, as `tools/audit` reads it), the next process's first line
  would continue the fragment.

Repairing each reader would leave the operator's own readers exposed. The writer now truncates the longest values in the
middle, so that every line is one atomic write. The cost is the middle frames of a traceback over about 3,700 characters.

## The account of escalations

Four histograms of 12 buckets would more than double a report's counters, exceed the 64 that a 0.2.0 hub accepts, and cost the core
a Python integer each. They travel as one appended field of 208 bytes instead: 32-bit totals that wrap, which older peers skip and
NumPy subtracts for a whole hub at once. At one report in 2 s, that is 0.04% of a tower's budget.

The cascade's live quality could be scored on towers, by matching each outcome to the hub's earlier answer. That needs a table
on the decision path, and outcomes arrive without a request ID. The core already runs the hub model on each round's samples, so
it scores the cascade there. The price is that the figure assumes every answer on time.

### Are the causes right?

`scenarios/miss_causes.toml` on six CPUs of a shared machine, with at most 0.14% steal time. The table gives the share of each fault's
misses for which `status --json` named that fault.

| Classifier | Jitter | Loss | Starved towers | Overloaded hub | Dead machines |
| --- | --- | --- | --- | --- | --- |
| Earlier, seed 1 | 95.5% | 100% | 99.1% | 97.8% | 39 of 39 |
| With the first two changes below and a draft of the third, seed 1 | 99.1% | 99.4% | 96.8% | 99.0% | 73 of 73 |
| Final, seeds 2 and 3 | 99.5, 99.0% | 99.7, 100% | 97.5, 97.9% | 97.2, 97.1% | 49 of 49, 35 of 35 |

With a round trip of 42 ms instead of 32, the earlier classifier named jitter for only 75%. A log of each miss's evidence showed two
errors, and a test with a quiet tower a third:

- A row that was read after 1 ms was shed as `local_deadline`, because jitter had raised its predicted arrival time. That reason always
  meant a tower stall: 4,065 of 19,961 misses. The cause of a shed row now follows from its read delay and the link's jitter.
- An answer that arrived just before its deadline, and was read just after it, counted as an infinite read delay. It now counts with
  its real length.
- A quiet tower probes an unused machine every 0.8 s, so 0.5 s after a miss it had often heard from none, and said `hub_unreachable`
  (2 of 6 misses). Such a miss now waits for the probes. Waiting in the same queue prolonged the urgent probes, and cost a row after a
  partition. Treating an unasked machine as alive called 5 of 31 misses of a dead hub a failover.

What remains under a starved tower is a throttle between reading the clock and the system call, which looks like link delay.

The first scenario was useless for failover. With 42 ms and CPUs up to 78% busy, a tenth of the rows missed without any fault, and the
kills added 18 misses to 8,300. At 36 ms in virtual time, the backup copies hide a dead machine entirely. Twelve single kills at 43 ms on
quiet CPUs caused 23 misses, all named failover; another 31 fell more than 1 s after a kill. So the scenario kills two machines at once.

### Cost

Six towers with 6,000 decisions/s, 30% escalations and 2% loss, alternately against a copy without the account:

| Series | Tower cores with the account | Without |
| --- | --- | --- |
| 0.2 to 3% steal time | 1.855, 1.820, 1.812 | 1.799, 1.839, 1.839 |
| Polling idle CPUs, under 0.2% steal time | 1.722, 1.715, 1.652 | 1.731, 1.628, 1.834 |

The difference is below the noise. py-spy finds the account in 0.4, 0.6 and 0.7% of three towers' samples. A report with scores and a day's
counters has 520 bytes, which is 0.1% of a 2 Mbps budget.

## Summaries against the leader's heartbeat

With `status`, the metrics and the dashboard each polled every 10 s, a healthy leader's 4 s lease had lapsed during folds. Each poll
computed its own summary in a thread. That held the interpreter lock in 24% of the leader's samples, and the event loop had to win
it back after every system call. Each poll also summed all towers' scores on the loop.

| Step | Result |
| --- | --- |
| Sum each hub with NumPy, and the fleet from its hubs | One summary of 18,000 towers: 0.33 s to 0.20 s, now with histograms |
| Compute it on the loop, one hub per iteration, for each request | Worse for `status`: 1.5 to 10.5 s. Sixty iterations of a busy loop probably outlasted the call's timeout |
| Renew it in the background, every 0.5 ms per tower | Below. Requests no longer wait, and the figures are up to 4.5 s older at 9,000 towers |

Runs of 140 s with a fold every 60 s, on four cores of a shared machine. The leader had one; the other core nodes, the command and 180
simulated hub machines shared three. At 18,000 towers these were saturated, and submitted only a third of the deltas.

| Towers | Version | Median `status` of each run, s | Slowest, s | Longest heartbeat gap, s |
| --- | --- | --- | --- | --- |
| 9,000 | 0.2.0 | 1.69, 2.69, 2.21 | 2.8, 3.6, 5.3 | 2.0, 2.1, 2.7 |
| 9,000 | New | 1.03, 0.99, 1.44 | 1.5, 1.7, 3.8 | 1.2, 1.1, 1.6 |
| 18,000 | 0.2.0 | 2.81 | 5.7 | 1.7 |
| 18,000 | New | 1.44, 1.27, 1.48 | 1.8, 1.9, 1.9 | 2.3, 1.5, 1.7 |

The lease lapsed in none of these runs, so they show a larger margin and not the fault itself. The new version also has the indexed
ledger. About 0.8 s of each `status` is the command's own imports, and parsing 18,000 towers takes up to 0.5 s more.
