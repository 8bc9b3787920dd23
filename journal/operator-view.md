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
