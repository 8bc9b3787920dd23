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
