# Loss recovery without a round trip

## Problem

A retry needs two round trips, so above about 17 ms version 0.1.0 missed twice the packet loss rate: 2.06% at 24 ms and 1% loss.

## Copies against parity

- **Copies.** A batch is sent two to four times, spread over its slack. The worker computes it once and repeats the answer.
- **Parity.** A sliding-window XOR code with the same schedule. One datagram covers up to four unanswered batches, and its response is
  the XOR of their answers. It is in commit bf4a1c8, "Recover lost escalations with a sliding-window XOR code".

Virtual time, 60,000 rows each, before copies shared datagrams:

| Load and link | Missed: copies | Missed: parity | kB/s: copies | kB/s: parity |
| --- | --- | --- | --- | --- |
| 100 rows/s, 24 ms, 1% loss | 0 | 26 | 75 | 49 |
| The same, 3% | 0 | 131 | 100 | 61 |
| The same, 1% in 5 ms bursts | 21 | 402 | 75 | 49 |
| 800 rows/s, 1% | 15 | 20 | 187 | 183 |
| The same with 128 features | 779 | 514 | 176 | 174 |
| 240 rows/s, 64 features, 28 ms, 0.5% in bursts, download | 61 | 177 | 236 | 236 |

Lab, one run each: 12 towers at 1,500 decisions/s and 24 ms, a third each with the first three kinds of loss above.

| | Copies, with shared datagrams | Parity |
| --- | --- | --- |
| Missed of 56,600 rows | 22 | 148 |
| Fullest budget window | 34% | 25% |
| Cores: towers, hubs | 0.98, 0.60 | 1.03, 0.57 |
| `rollout_on_lossy_links` | 23.5 s | 23.6 s |

The two lab versions also differ in unrelated tower code, so their CPU figures show only that neither scheme is much cheaper.
In virtual time, both compute at most 1.5% of the rows twice. Retries on a 10 ms link with 3% loss compute 3% twice.

Copies won. A slack of 20 ms holds only two or three batches, so the code has little to amortize over, and one burst removes two of
its symbols. Parity is better only where the budget has no room for copies, and there both miss about 1%.

## Changes after the first version

| Change | Why | Gain |
| --- | --- | --- |
| Copies share the datagram of a later batch | `avalanche_on_lossy_links` got 96.3 to 97.7% on 32 cores, against 99.98% in virtual time. Three datagrams per batch cost the towers CPU, and probably saturated the lab's two relays. | About 450 packets/s for a tower at 800 rows/s. Together with more relays and the later fixes, the lab gave 99.2 and 99.5%; the shares were not separated. |
| The last copy does not yield to sync | With half of the budget reserved for a download, a tower at 800 rows/s had no redundancy | 99.18 to 99.76% in virtual time. Its download slows from 104 to 40 kB/s during the avalanche. |
| A later last copy | Four worst cases were added up, which left 4 ms between copies in 5 ms bursts | 99.68 to 99.82% in the same case |
| No copies to a worker whose delay makes them late | Hubs that answered nothing in time got 1.9 datagrams per row | Under 1.3 |
| A worker waits at least 1 ms between calls | A late copy has no slack, and that set the worker's poll interval to zero | Not measured alone |
| A complete answer never counts as overload | A worker marks a whole call when it sheds one late copy, and its towers then stopped their copies for 0.2 s | Not measured alone |

## Failover

Copies go to one worker, so they do not cover its death, and copies to two machines would compute every row twice.
With random routing, every tower loses its first batches to a dead machine. A tower that cannot retry therefore stays with one
worker, and only a third of the towers are affected. In virtual time at 24 ms and 240 rows/s, a death costs 0.6 rows per tower.
In the lab it cost about five per tower, before last copies moved after one overdue datagram. Hubs there answer with more
variation, which lengthens the timeout.

With all of these changes, `avalanche_on_lossy_links` got 99.79 and 99.88% on 32 quiet cores, which misses its target of 99.95%.
That allows about 215 misses. In the better run, the machine's death cost 140 rows, and a spike near the end of a learning period
cost 270. The cause of that spike was not found. With 32 to 35% steal time, the same commit got 66 and 75%.

Towers no longer stay with one worker: see [rotation and backups](worker-rotation.md), and [the schedule](escalation-schedule.md)
for the spacing of copies.

## A hub's pacing of fragments

A hub paces a download's fragments by their payload alone, so after its stall the backlog can move to the link. That may explain about 300 misses
from link delay on the 38 ms links of `mixed_backhaul`. Commit 2e176ba also counted the headers. It slowed the download from a
starved hub to 203 kB/s, below its test's 205, and was reverted before its gain had been measured.

Counting headers was too small a change anyway. The misses of `dense_models` showed the mechanism: in the two seconds in which the hubs patched
their model, even quiet towers on 10 ms links had link times of 30 to 60 ms. A paced backlog takes the whole link, so the workers' answers and
the tower's next fragments queue behind it, and most of the stall moves to the link. Virtual time had missed this, because it paused a machine's workers too.

A fragment whose time on the link has passed should not be sent. Each PULL now carries the backlog that the tower accepts, and the hub
answers PENDING beyond it. In virtual time, only the control process stalled for 25 to 75 ms, four times a second, during a download.
The cells give the on-time share in % and the download's kB/s:

| Round trip, rows/s | Pacing alone | A limit of three fragment times | Two | One (chosen) |
| --- | --- | --- | --- | --- |
| 10 ms, 50 | 99.10, 161 | 100, 157 | 99.80, 161 | 100, 164 |
| 26 ms, 50 | 98.49, 154 | 98.59, 147 | 100, 151 | 100, 151 |
| 38 ms, 50 | 86.73, 131 | 96.38, 134 | 98.99, 138 | 99.60, 134 |
| 38 ms, 300 | 97.20, 52 | 99.15, 46 | 99.95, 46 | 99.90, 49 |

Without stalls, the chosen limit changed neither figure. A tower without escalations sets [a higher limit](bugs/stalled-download-delays-first-row.md).
Replaying the requests' original spacing was considered, but its timers fire together after the next stall.

The other misses of `dense_models` are hub queues around a release. The loading thread was suspected, but calls took 6.5 ms with and without
a load, and `SCHED_IDLE` only made the load 2.3 times as long. That is one run each, with 10% and 0.6% steal time.

**The floor of `dense_models`** is far above its target of 99.95%. Its link loses 0.2% of the exchanges and has time for a retry, which allows 99.9996%. Its 3,900 escalations/s are 12 to 18% of what the four
remaining workers [compute in LiteRT](litert.md#what-each-change-gains). So the misses come from stalls and bursts, and the scenario needs its 32 cores. On 16 CPUs of a busy Xeon, it had 86.0% on time, and tower stalls caused 69% of the misses.
That run also had 4,621 shed rows without a decision. The lab had rounded its first pair after the distillation, so the core dropped the fallback models as those of another teacher.

On daemons, `dense_models` had 687 and 258 misses from link delay before the limit (99.45 and 99.77% on time, and 99.80% in a third run), and 0 to 3 in four runs with it and under 1%
steal time. Its hub queues vary more than that gain, from 80 to 1,038 misses. Two alternating pairs with and without the priority for quiet towers were inconclusive: 56.0% at 13%
steal time and 99.89% at 0.5% with it, and 99.54% at 2.2% and 99.71% at 1.4% without. They had a settling time of 1 s, and so reported unfolded deltas.
`mixed_backhaul` shows no gain beyond its noise: link delay caused 427 to 746 misses before, and 121 to 803 in six runs afterwards, mostly on hosts that stalled more.
