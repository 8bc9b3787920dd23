# Which worker gets a batch

## Problem

Towers chose the worker with the lowest recent delay, and so moved together. With workers 70% busy, 150 towers had 96.9% on time
in virtual time. Copies went to one worker only, so its pause of 40 ms cost every row on a long link.

## Options

`busy_workers` has 150 uneven towers. Virtual time, one seed:

| Design | On time | Avalanche of `busy_towers_while_learning` |
| --- | --- | --- |
| A fixed worker from a hash of the tower's ID | 99.974% | |
| A fixed worker from an ideal assignment, which knows every tower's rate | 99.995% | 99.944% |
| Each tower rotates, weighted by the workers' smoothed utilization | 99.998% | 99.953% |

The plan was to let the hub assign workers. The ideal assignment is an upper bound on that, so its protocol was never built.
Both fixed variants ran only in virtual time, with `WorkerSelector.exclude_leaders` replaced by a filter for one machine.
Rotation needs no agreement between machines. It also divides one tower's burst among all workers, and keeps every path measured.
The utilization is smoothed over 2 s, which is slower than the towers react, so they do not oscillate.

## Backups

One attempt of a batch goes to another machine, which computes it only in idle time. In `stalling_workers`, that alone raises the
share from 99.79% to 99.996%. The cost is hub CPU time on a hub that has it to spare: with hubs that pause for 31 of every 36 ms,
0.76 backups are computed per row. A worker asks for none once they would take it above 70% utilization.

## What failed

| Attempt | Observation | Change |
| --- | --- | --- |
| A new batch always joins the datagram of a due copy | Each batch then followed its predecessor, and a tower never left its worker | A batch joins only a worker that is at most two batches ahead in the rotation, unless the link is busy |
| No copies until a link has lost a packet | The first loss on a long link was always a miss | At least two attempts |
| The last copy at the end of the slack | It was about 2 ms too late | Subtract a bound on the measured delay |
| Compute every request that was queued when the call was planned | Copies brought rows that the plan had not counted | A call computes only its planned rows |
| A fast path for an uncontended queue | It put two generations into one call, which gave wrong answers. The lab's checker found it before the change was merged | A call asserts one generation, and a test covers it |
