# What the operator sees during a failure

With one hub stopped, the dashboard showed 100.00% on time while clients had 82%. Towers report through their hub, so the failed
towers left both the numerator and the denominator.

| Option | Assessment |
| --- | --- |
| Count the last known traffic of those towers as misses | Wrong when only the hub's uplink is down: escalations then continue. |
| Show a range | The lower bound would be a guess, because traffic is uneven. |
| Show "Unknown", name the outage, and give the connected towers' share beneath | Chosen. |

`status` and the dashboard each had their own idea of a problem. One Python function now lists the problems for both, grouped by
kind so that 60 failing hubs take one line.

Trends are kept by the site, not in the browser's storage, because the operator opens the page after the event. With
synthetic reports of 9,000 towers, a summary takes 0.23 CPU-seconds. One every 10 s costs 2% of a core, and an open page 12%.
The status document has 164 kB, and a search across all towers takes 35 ms.

Explanations of conditions are not metric labels: they contain changing numbers, which would restart an alert's `for`
interval. A failed generation's reason never changes, so that alert carries it.

## Labels, states and the worst towers

The site's event loop had no room for more work per tower ([core-scale.md](core-scale.md)).

| View | Source |
| --- | --- |
| Towers by label | The page reads each label's tower indices once per fleet file, and counts the states that the status document already has. Sums by label in the background pass would have repeated that pass for each label |
| Search by state | The same summary. Deciding `degraded` from the reports would visit every tower for each query |
| Worst towers | One sort of an array that each hub's summary already computes. They are ranked by failures a second, because by share every quiet tower with one miss ties for first |
| A selector's sums | These need every matching report. They are computed 50 towers at a time, and a large result is reused so that it takes 3% of the time |

With 9,000 synthetic towers on a busy shared Xeon, in CPU time, three alternating runs:

| | Before | After |
| --- | --- | --- |
| The pass, µs per tower (best of five) | 25, 23, 29 | 25, 28, 23 |
| Longest stall of a text search with 1,650 matches, ms | 224, 209, 159 | 92, 98, 55 |
| A selector with 3,000 towers: total, and longest stall, ms | | 194 to 308, 21 to 37 |

The quality chart had dropped the towers' own scores as soon as any generation had scores on samples. Those arrive a round later, so the generation in service was always missing. It now draws both.
The 5% loss of a new link was the scheduler's assumption of one loss in 20 exchanges, which the metric had copied.
