# A rate limit from the load, and full calls

This replaces the delay loop and the rule for short calls of the [fourth design](hub-overload.md#fourth-design-queueing-delay).

## Problem

Three cases missed 90% of the capacity, and no cause was known for any of them:

- A worker that was offered more datagrams than it can answer, by senders that ignore its advice, answered none on time.
- `avalanche_overload` and `memory_bound_overload` reached 52 to 74% on daemons, and 91% in the virtual tests. A rule against short calls gained nothing on daemons.
- With a 2 GB model, workers reported 31% utilization while they shed most rows.

## Floors

A row waits for the call in progress and then for its own, so a call can last half of the slack without loss. Goodput is at most
(1 - fixed cost / call) x (1 - I/O) x (1 - other processes) of the model's marginal rate. These are measured on a Xeon, with one core for the machine:

| Case | Fixed cost | Half of the slack | I/O and planning | Control process | Floor |
| --- | --- | --- | --- | --- | --- |
| `avalanche_overload` | 1.0 to 1.4 ms | 19.5 ms | 6% | 4.5% | 83 to 85% |
| `memory_bound_overload` | 1.2 to 2.0 ms | 15.5 ms | 11% | 5.5% | 73 to 78%, or 77 to 84% of calls of 240 rows |
| A CPU of a quarter of the speed, in virtual time | 4 ms | 21 ms | 4% | | 78% |
| Only I/O is the limit | | | | | 100%, if a shed datagram costs nothing |

So 90% of the model's own rate is out of reach for the first three. A longer call is possible only if rows that arrive early in the previous one are lost,
and those include the rows of quiet towers.

## Causes

Every call of a real worker was traced, with 72 towers and one worker on 8 CPUs. The virtual tests had missed the causes because their calls have no
noise, and their 16 towers send evenly. With 15% of noise on each call and the scenario's traffic, virtual time showed them too.

1. **Calls had half of their allowed length:** 9 ms of 19.5, and 7.5 of 15.5. The limit was 45% of the smallest of 72 noisy slacks. The margin for overruns, 28%, was taken from
   that limit too, and not only from deadlines. The delay loop also swung the rate limit between 18 and 28 rows/s, so the queue often ran dry.
2. **Refusals took the worker's time.** An answered datagram takes 24 µs, and a refused one nearly as much. The old rule dropped only what would expire within one call, but
   reading took that long too. What it had read then went through the planner, and was refused.
3. **A tower's debt was capped at 0.2 s.** At a limit of 9 rows/s, a batch of ten rows cost as much as one of four, so the busiest towers got more than the limit.
4. **The utilization left out the fixed cost** in the numerator, but not in the denominator, and it left out the shed rows.

`avalanche_overload` did not recover because of the machine. Two of its cores compute 3,600 rows/s, and the normal load is 3,000 to 3,300 with bursts. Release 0.4.3 has 58% on time
in that phase on the same machine, so there was no regression.

## Design

- The load is I/O time plus the time of all offered rows, divided by what the fixed cost leaves of a call. It is the utilization, and the rate limit holds it at a target.
- An overloaded worker never plans by earliest deadline. It takes the quiet towers' requests, finds the longest call that their deadlines allow, and fills it in order of recent answers.
- A standing backlog shrinks the socket's buffer, so that the kernel drops the excess.

Virtual time, as a share of the model's marginal rate, with the worst tower's fair share. Each figure is the mean of two seeds.

| Case | Before | After |
| --- | --- | --- |
| 16 even towers, three times the capacity, no noise | 91.7%, 87% | 92.9%, 97% |
| Like `avalanche_overload` | 83.1%, 78% | 85.6%, 83% |
| Like `memory_bound_overload` | 74.6%, 84% | 77.4%, 91% |
| A quarter of the speed, model-bound | 68.8%, 77% | 76.1%, 85% |
| The same, I/O-bound; in its first second | 70.2%, 69%; 3% | 94.5%, 90%; 81% |
| A quota of 0.25 core, model-bound | 57.4%, 71% | 62.9%, 80% |
| Links of 6 and 32 ms; the quiet tower at 32 ms | 55.8%, 97%; 100% on time | 65.5%, 94%; 99.6% on time |
| A fixed cost of 12 ms: on time at 1,040 and 2,080 rows/s | 99.68%, 80.2% | 99.99%, 91.3% |
| Its utilization at those rates | 18%, 27% | 38%, 78% |

Datagrams per second that one worker answers within 40 ms, on loopback from four sender processes. The CPU's speed varied by a third between runs.

| Offered | Before | Discarding in the worker alone | With the kernel's drops, two runs |
| --- | --- | --- | --- |
| 30,000 | 30,000 | 30,000 | 30,000, 30,000 |
| 40,000 to 42,000 | 14,400 | 40,700 | 40,000, 34,900 |
| 55,000 | 0 | 36,800 | 46,900, 43,000 |
| 80,000 | 0 | 28,600 | 63,700, 46,800 |
| 120,000 | 0 | 28,100 | 48,400, 49,200 |

## Results on daemons

Single runs unless a cell has several, with under 1% steal time. Goodput is a share of the model's own rate. The new code includes other changes since 0.4.3.

| Case | 0.4.3 | New |
| --- | --- | --- |
| `avalanche_overload`, 32 EPYC cores that compute 3,600 rows/s: goodput, worst fair share, on time afterwards | 52%, 69%, 58% | 80%, 78%, 90% |
| The same with 150 recurrent steps, for the 8,000 rows/s that the scenario assumes | | 79%, 83%, 99.87% |
| `memory_bound_overload` | 70%, 86%, 99.7% | 74%, 84%, 95.5% |
| One worker of 10,000 rows/s is cut to 0.25 core, 8 Xeon CPUs: rows/s in the first second | 1,365, 907, 725 | 578, 868, 962 |
| Rows/s in the next 7 s | 1,194, 1,157, 994 | 1,428, 1,160, 1,156 |
| On time from 1 s after the CPU returns | 93.6, 95.8, 89.4% | 99.92, 99.99, 99.97% |
| `overload_on_unequal_links` for 22 s: all towers; the light ones at 32 ms | 35.8%; 92.9% | 47.7%; 95.2% |
| `hub_io_overload` for 15 s with 0.15 core, from 5 s | 86.1% | 90.5% |

With 0.25 core, the worker's thread got 23% of a CPU, and I/O and the fixed cost took about 6.5 points of that. The floor is thus about 1,600 rows/s, where
a quarter of the model's rate is 2,500. The quota also stops calls at random, so their margin grows to 120%, and they are short.
The first second is no better than before, because the cost estimate needs eight calls to grow fourfold.

Two results were worse than 0.4.3. [Alternating runs](regressions-since-0.4.3.md) later confirmed only the second:

- `memory_bound_overload` had 95.5% on time after the overload. In virtual time, the old and the new control both have 99.6 to 99.9% in that phase, also if full calls end as soon as the limit restricts no tower.
  A second pair of runs had stalls of over 1 s, and shows nothing.
- `bench hub` gives 1.5 and 1.3 times mosec, against 2.2 and 2.0 for 0.4.3 in the adjacent run. A worker alone, at 12,000 datagrams/s, takes within 3% of its former time with this design, and 3 to 18% more with all later changes.
  So most of the loss is at higher rates or elsewhere in the daemons. The first suspect was the overlap of I/O and calls, which starts when a worker stops accepting backups.
  With it enabled, a worker alone at 16,000 to 18,000 datagrams/s on one Xeon CPU is within 6% of 0.4.3. The control processes were not measured.

What remains: with a fixed cost of 8 ms and an overload of I/O, the load stays below 70%, so the worker drops datagrams without setting a limit. The rows of a request
that gets only its leading ones do not count as shed.

## What failed

| Attempt | Observation | Change |
| --- | --- | --- |
| Discard the backlog with a bare `recv`, at 1.3 µs each | 68% of the capacity at three times the rate. A worker that is slower than the arrivals never caught up | The kernel drops them. Discarding remains for the backlog after a stall |
| A tower is quiet below half of the busiest one's rate | After a slowdown most towers were quiet, and each shortened a call: 15 calls of 2 rows in 0.1 s | Below 60% of the median request's tower |
| A tower is quiet below 60% of the rate limit | The rates lag by 2 s, so all towers were quiet at the start of an overload. With a second defect, goodput fell to 19 to 62% | The same |
| Order by the rate of recent answers alone | A tower that had been busy before the overload got 62% of its share | The smoothed rate is capped at the limit: 87% |
| With two generations, take the longest call | Ties always went to one, whose towers got 145% against 51% | Weigh each row by the inverse of its tower's rate |
| Admit 8% or 20% more rows than the capacity | The same goodput within 1%, except with a high fixed cost (74 and 77%). At 20%, refusals rise by a third | 15% |
| Calls of half the slack while guests fill them | Home towers lost 4 of 12,000 rows | 45% of the smallest slack then |
| No limit of 18 ms for backups | A call of 24 ms for a backup alone delayed the next rows | No such call if its fixed cost exceeds half of the longest one |
| A poll interval that ignores the quota | At 0.15 core, wake-ups alone exhausted the quota. Four of six seeds lost rows at a normal load, also before this design | Up to a quarter of the slack: none of six |

Rounding calls to multiples of 12 rows would save about 0.5 ms of 17 on this kernel, and shorten them by a sixth. It was not built for the remaining 2%.

## Limits that outlasted their overload

- Each drop extended the buffer's limit. A worker that ran at a fifth of its speed for 0.5 s set a limit of 16 datagrams, which then dropped 27% of a load that the worker
  had served whole (real socket, simulated clock, 2,500 datagrams/s, calls of 8 ms), and so never ended. A limit now expires after 0.5 s, and a standing backlog sets a new one.
  Goodput in a steady overload of 1.3 and 3 times the capacity changed by under 1%.
- Raising the limit by a quarter at each drop with an empty socket recovered sooner, but cost 9% of the goodput in a mild overload. Raising it only with time to spare left it too small at 3,000 datagrams/s.
- The rate limit ended only above twice the worker's capacity, but is capped at 65,535 rows/s. A faster worker therefore kept it, and refused backups for good. It now also ends at the cap.
