# Shedding at an overloaded hub

## First design: the worker sheds

A request lists its rows least confident first, and the worker answers a prefix. It orders the rows of a batch by each
tower's recent usage, computes until a time limit, and refuses the rest. Towers kept no credit for hub capacity.

### What failed

| Attempt | Observation | Change |
| --- | --- | --- |
| Drop only the requests that have already expired, and double the tower's batch window when the hub sheds | 32,432 timeouts beside 53,713 refusals. The waits added up to more than 50 ms. | The worker also drops what would expire during its batch, and the window stays as it is. Afterwards, the workers' count of computed rows (2,450/s) matched the clients' count of timely answers. |
| Size a model call as the previous call's rate times the limit, with at least 8 rows | With a 30 MB model, goodput was 2,500 rows/s, and 6,000 with shedding turned off. Reading the weights took most of the limit, so calls became smaller and less efficient. | At least 64 rows per call. The size at which arithmetic overtakes memory traffic depends on the CPU, not on the model. |

Only the ablation revealed the second defect: fairness, recovery and the computed-to-answered ratio all looked right.

### Results

`avalanche_overload` shortened to 11 s, 32 cores, three runs each (20a8048). Demand is 38,000 rows/s on two machines.
The quiet towers are at the 4th and 17th percentiles of demand.

| Setting | Goodput in rows/s, by second | Quiet towers on time | First second after the overload |
| --- | --- | --- | --- |
| Defaults | 10,700 to 13,700 | 94% to 98% | 99.5% to 99.9% |
| `fair_shedding = false` | 12,400 to 15,400 | 41% to 51% | 99.1% to 99.6% |
| `hub_shedding = false` | 11,700 to 14,400 | 69% to 90% | 97.1% to 97.2% |

Without hub shedding, the link's congestion window limits the towers instead, so goodput does not collapse. Hub shedding
therefore buys fairness and faster recovery, not throughput; fair ordering costs about 10% of goodput.

The model alone computes 10,000 rows/s per core, so goodput is about 61% of the two machines' model-only capacity,
against a target of 90%.

## Second design: the worker also limits each tower's rate

That demand was only twice the model's capacity, so the scenario's load went from 650 to 1,400 decisions/s per tower.
A costlier model would also have given 3x, but twenty layers take 13.6 ms for the smallest batch of 64 rows.
At the higher load, a fifth of the rows timed out. There were two causes:

- Workers opened and refused most rows, at about 26 µs per datagram, because the model's 18 MB evict all other data from the caches.
- A refused row was hedged to a machine that was not shedding, and the only such machine was the dead one.

Each worker now advertises one rate for all towers and adjusts it after every batch. Towers send whole batches or
nothing, and hedges from a shedding worker skip failed machines.

The full scenario on 32 cores with 2 Mbps links, three alternating runs each. Demand is 84,000 rows/s, 4.1 times the
capacity of that host.

| | First design (50e83ba) | Second design (3c7dbe7) |
| --- | --- | --- |
| Goodput, rows/s | 11,626, 11,755, 12,045 | 14,703, 14,870, 14,682 |
| Share of the model-only capacity | 57%, 58%, 59% | 72%, 73%, 71% |
| Timeouts | 305,000 to 322,000 | 2,600 to 2,900 |
| Late decisions | 109, 12, 0 | 0, 0, 0 |
| Least busy quarter, share of its fair share | 97% to 98% | 102% to 103% |
| Tower cores | 8.5 to 8.7 | 6.5 |

The later commit includes other changes. The rate limit's own commit (ac08d28) gave the same 1.25x at 78,000 rows/s.
The remaining timeouts are mostly the 0.2% of exchanges that the links lose.

Each setting alone, with 96 towers and 59,000 rows/s on 14 cores, one run each. A core's speed varied by 20% within a run.

| Setting | Goodput, rows/s | Timeouts/s | Worker time in the model |
| --- | --- | --- | --- |
| Defaults | 20,500; 18,900 in an earlier run | 50; 72 | 87% |
| `hub_rate_limit = false`, with the hedging fix | 16,200 | 1,072 | 80% |
| `hub_batch_limit_ms = 11` | 18,700 | 169 | 87% |

The limit has a cost. The worker could choose single rows, whereas a tower chooses batches by their median confidence.
The mean confidence of the answered rows is 0.020 instead of 0.016, against 0.024 for all uncertain rows.

### Why 90% of the model-only capacity is missed

A row waits for the current batch and then for its own. With a 10 ms round trip and up to 9 ms in the tower, two batches
must fit in about 28 ms. A call costs about 1.7 ms to read the weights and 0.08 ms per row, so the model alone reaches
87% of its best rate in 9 ms, and 95% in 14 ms. Each batch also takes 1.5 to 1.8 ms outside the model:

| `sendmmsg` | Ordering, parsing and responses | Softmax and copies | Decryption | Encryption | `recvmmsg` |
| --- | --- | --- | --- | --- | --- |
| 0.47 ms | 0.50 ms | 0.25 ms | 0.20 ms | 0.14 ms | 0.11 ms |

The product is about 75% at 9 ms and 84% at 14 ms. A 12 ms limit already caused 770 timeouts/s on a crowded host, so
the default stays at 9 ms. Huge pages and 8-bit weights did not reduce the share of the fixed cost.

Goodput does not fall with load. In one sweep of 4 s per step, demands of 14, 17, 21, 27, 39, 58 and 77 thousand rows/s
gave 13.3, 14.8, 18.4, 15.9, 18.3, 19.1 and 17.0 thousand. Single seconds varied from 13 to 24 thousand.

### Recovery

The limit ends about 0.3 s after the overload. On a host whose two cores compute up to 27,500 rows/s, recovery took 0.2 s
on both link speeds, at 1,300 decisions/s. On the slower host of the table above, the interval from 1 to 2 s had 99.0% to 99.9% on
time, but later seconds fell to between 88% and 98% in all three runs. The first design fell as low as 82% there. The normal
load is 71% of that host's goodput on two machines; the cause of these relapses was not traced.

### What failed

| Attempt | Observation | Change |
| --- | --- | --- |
| No bound on the overdue time of a limited worker | It fell after the deadline, so a machine that died while limiting was never avoided: 3,200 timeouts/s. | The overdue time precedes the deadline. |
| End the limit after 0.4 s without shedding | Bursts kept it active at normal load, and recovery took up to 2.3 s. | It ends when the mean load is below 0.9. |
| Start at the mean rate, and cut by up to 8% per batch | The limit fell to a third of its final value. | Start at twice that, and cut by at most 2%. |

## Third design: a measured cost model

The target is the avalanche's own 24,000 rows/s against a costly model. The scenario above raised the load instead, and is
now `memory_bound_overload`. `avalanche_overload` has a recurrent model that reuses one 256 KB matrix: about 0.9 ms per call
and 0.28 ms per row. Its fixed cost is smaller, so **the same hub reaches a higher share of the capacity on it**.

The second design assumed a cheap row. Its minimum of 64 rows takes 19 ms here, so most requests expired in the socket.
An expired request was not a shed row, so the rate limit did not engage. A hub with a quarter of a CPU failed in the same way.

| Change | Reason |
| --- | --- |
| Time each model's fixed and per-row cost at load, and scale both by one running factor | It replaces the 64-row minimum, without the shrinking calls of the first design |
| Count late requests, and the time outside the model, as load | The rate limit engages whatever makes the worker slow |
| Refuse the requests that would expire during the batch | The tower falls back at once, not 10 ms before its deadline |
| A limit of 12 ms, which shrinks while requests expire | Fewer batches on short links |
| Round calls to multiples of 12 rows | 36 rows take 11.1 ms, and 37 take 12.4 |
| An excess of 1.3 standard deviations of the arrivals, from 15% to 35% | A batch of 15 requests varies by a quarter |
| Remember a tower's usage for 10 s instead of 3 | Quiet towers lost rows in their bursts: 96% to 97% of their fair share before, 101% after (96 towers, two runs each, with different excesses) |

### Results

These runs had 8 CPUs of a busy host: 72 towers at 420 decisions/s and 80% low confidence, so 24,600 rows/s for 12 s, which is 3.4 to
4.0 times the capacity. Each remaining hub machine had one CPU, and the model was timed for 2 s. The full scenario has smaller
requests, which cost more per row. A virtual CPU ran the model at half speed for seconds at a time, probably while it shared a
physical core. That affects both goodput and the timed capacity, so **differences in goodput below about 15% are noise**.

| 2 Mbps, three alternating runs | Second design | Third design |
| --- | --- | --- |
| Goodput, rows/s | 5,061, 5,742, 5,945 | 5,959, 5,552, 6,008 |
| Timed capacity, rows/s | 6,176, 7,326, 7,150 | 6,384, 7,299, 7,180 |
| Share | 82%, 78%, 83% | 93%, 76%, 84% |
| `TIMEOUT` fallbacks | 210,000 to 227,000 | 1,000 to 1,200 |
| Least busy quarter, share of its fair share | 79% to 83% | 97% to 98% |
| Worst tower | 23% to 52% | 86% to 87% |
| Recovery | 0.1 to 0.2 s | 0.2 to 0.3 s |
| Late decisions | 0, 3, 0 | 0, 0, 0 |

The gain is in fairness and timeouts. Goodput did not change measurably, and the 93% comes from a low timing of the capacity.
Two runs on 100 Mbps links gave 84% and 71%, with 0 late decisions. With 96 towers on the same three tower CPUs, development runs had 0 to 63.

| `memory_bound_overload`, 72 towers | Second design | Third design |
| --- | --- | --- |
| Goodput at 64,000 rows/s, 100 Mbps | 25,237, 26,665 (72%, 73%) | 24,230, 28,512 (68%, 80%) |
| The same at 2 Mbps, which the busiest towers fill | 29,899 (81%), 0 late | 27,800 (74%), 170 late |
| `quotas.hub_cores = 0.25`, 24,500 rows/s: goodput | 2,801 | 3,137 |
| `TIMEOUT` and `HUB_OVERLOADED` fallbacks there | 248,288 and 2,101 | 6,644 and 241,927 |
| Least busy quarter there | 80% | 98% |

Each defence turned off on the recurrent model, one run each. The first three precede the bound on a stall's effect, below.

| Setting | Goodput, rows/s | `TIMEOUT` fallbacks | Least busy quarter | Worst tower | Late |
| --- | --- | --- | --- | --- | --- |
| Defaults | 5,552 to 6,008 | 997 to 1,166 | 97% to 98% | 86% to 87% | 0 |
| `hub_shedding = false` | 2,340 | 216,137 | 59% | 33% | 0 |
| `hub_rate_limit = false` | 4,654 | 4,433 | 98% | 91% | 3 |
| `fair_shedding = false` | 4,616 | 1,270 | 81% | 60% | 1 |
| `hedging = false` | 5,622 | 793 | 98% | 87% | 0 |
| A fixed excess of 15% | 5,559 | 914 | 98% | 87% | 0 |
| No rounding to 12 rows | 5,656 | 881 | 98% | 89% | 0 |

The last two are visible only in the faster worker's rows per second of model time: 3,186 and 3,094, against 3,251 to 3,326.

### Why 90% is still missed

A worker on a CPU at full speed answers 3,000 to 3,150 rows/s, and the model alone computes 3,500 to 3,650.

| Loss | Share |
| --- | --- |
| The worker's time outside the model, 0.6 to 1.0 ms per batch. With 96 towers, `sendmmsg` takes 0.26 ms, encryption 0.13, decryption 0.09, ordering 0.09 and `recvmmsg` 0.07 | 5% to 8% |
| The control process, which shares the CPU | 3% to 4% |
| Calls of at most 36 rows instead of 256 | About 5% |

### What failed

| Attempt | Observation | Change |
| --- | --- | --- |
| Refuse every expiring request, and count the limit from the first datagram | Just past saturation with a small model, 67% to 94% were on time, against 98% to 100% before. A refusal costs nearly as much as its answer. | Refuse one chunk per batch, and count from the first model call |
| Shrink the limit in proportion to all late requests | A run with many stalls had batches of 10 ms, 55% goodput, 641 late decisions and no recovery. The stalls' own part in that is unknown. | One batch shrinks it by at most 2.4% |
| A limit of 15 ms | 2,006 timeouts against 900 to 1,600, and no more goodput | 12 ms |
| Report outcomes in this scenario, as the avalanche does | With this model and a starved core, the deltas were not folded within the settling time | No outcomes, as in the earlier scenario |

## Two measures of capacity

The target does not define capacity. All figures above use the model's rate, on which the full scenario reaches about 80%. After
that miss, an independent reviewing model judged the highest goodput over a sweep to be the more natural meaning, because the model's rate
allows nothing for I/O or encryption. It is also the less strict one: it detects a collapse, such as the 2,340 rows/s without
shedding, but not a constant overhead.

At `0be4d60`, six runs had a goodput of 6,284 to 6,784 rows/s, which was 96% to 104% of a serving capacity of about 6,550, and recovered in
0.2 s. A seventh, under a profiler, reached 71%. Two runs of `07ad29a`, with the same shedding code, did not reproduce this: 73% and 84%.
The model alone ran at 5,200 to 6,700 rows/s instead of 7,200 to 8,200, and goodput kept its share of that rate. A sweep in a separate run
is therefore a usable reference only while the host's speed is steady.

## A hub with a quarter of its CPU

In [the audit](independent-check.md), such a hub answered 16% of the demand that it had served in full before. In the lab,
20 towers escalate 7,100 rows/s, and a real-time process takes 7.5 ms of every 10 ms from each hub CPU. A model of the audit's size then
answers about 68%, so that does not reproduce the result. Only a larger model does.

| Hub model | Second design | Third design | `TIMEOUT` fallbacks per second |
| --- | --- | --- | --- |
| 14 MB, as in the audit; one row takes 0.4 ms on this host | 4,675 rows/s | 4,907, 4,691 | 2,259 against about 100 |
| 37 MB; one row takes 1.7 ms. With whole CPUs, 6,873 rows/s | 785 | 616, 846, 479, 875 | 6,324 against about 70 |

With the larger model, the cause is the fixed cost of a call. At a quarter of the speed, reading the 37 MB takes 7 to 12 ms and the batch's I/O takes 2.4 ms.
The deadline does not grow, so a batch has time for only three to seven rows. The audit's model may have behaved the same on
its machines, but it was not timed there. The runs show no regression beyond their own spread.

Giving the rows at least as much time as the fixed cost gave 852 and 792 rows/s, against 479 and 875 in alternating runs, with two to three
times the timeouts. It was not kept.

## Fourth design: queueing delay

The third design derived its limit from the model's cost. When I/O or a CPU quota was the limit, refusals took the worker's time:
one that served 77,000 rows/s delivered 2,633. The worker now measures the share of their slack for which requests wait, which is
independent of the cause. As load grows, it asks for fewer datagrams, then for no backups, and last for one rate limit on all towers.

In virtual time, with a model that computes 4,000 rows/s, goodput is 3,602 at three times that demand and 3,608 at eight times.
With I/O as the limit and 0.15 core, an early version gave 12,100, 11,400 and 9,800 rows/s at 1.5, 3 and 8 times the capacity.

A quota still costs more than its share. A model-bound worker reaches 70% of its capacity on a CPU of a quarter of the speed, and
57% under a quota of 0.25 core, which stops it for most of each period.

### What failed

| Attempt | Observation | Change |
| --- | --- | --- |
| Adjust the limit from the delay alone | It wound up while unused, and collapsed after a stall | Control towards the measured goodput, and act only after two overloaded intervals |
| Average the delay over requests | Probes and copies leave at once, and hid the overload | Weigh by rows |
| Ask for longer intervals from the total I/O time | That includes each iteration's fixed cost, which fills any idle time | Use the time of the sends |
| With two generations, serve the quietest tower's next | Calls of 12 to 40 rows with a fixed cost of 4.5 ms: 4,988 to 5,649 rows/s in four seeds | Serve the generation with the longest call: 5,704 to 5,818 |
| For that case, a higher target delay or a longer memory of the capacity | 5,105 to 5,702, and 5,085 to 5,649 | Not kept |

### Quiet towers on long links

Light towers at 32 ms lost 2.3% of their rows on daemons, and 0.3% in virtual time. A trace of every call showed two causes.

1. The scheduler left a quiet tower's request for the next call whenever that was feasible at mean costs, or whenever the call with it was
   short. A real call then overran. Quiet towers now come first in every call whose plan fails at the safe costs, and the longest such call
   wins, which removed a threshold. Virtual time went from 99.75 and 99.67% to 99.87 and 99.97%, with equal goodput (3,570 to 3,640 rows/s
   in twelve cases). One run each on daemons, with a model of two thirds the cost, gave 97.7 and 98.2%; the host was 10% slower in the second.
2. A single request of ten rows exceeds the call limit, and a row that arrives just after its start cannot wait for it. That remains.

A dense model at 24 ms sets the rate limit although the worker has capacity. Ignoring up to 10% of shed rows instead of 1% changed nothing in
virtual time, so it was not kept.

### Short calls under a rate limit

The overload test requires 90% of the model's rate over its first 6 s, which is 21,600 rows. Five more bytes per request made it fail, and
it was briefly loosened. It had passed only by its seed. The first guess was that the first second is the cause. That second has 3,500 rows,
because the rate limit first undershoots, but the later ones have only 3,630. A trace showed calls of 12 to 30 rows, instead of 60, while
about 90 were queued. Such a plan loses no queued row, but it ignores the rows that will arrive.

Virtual time, 1.5, 3 and 8 times the capacity. The first three rows have 12 seeds each, and the others 4.

| Option | Mean rows | Runs below 21,600 | Worst fair share |
| --- | --- | --- | --- |
| Before | 21,653 | 12 of 36 | 88% |
| **Chosen:** under a rate limit, replace a call below 80% of the longest one if the queue outlasts a full call | 21,816 | 0 of 36 | 84.6% |
| The same with half the controller's gain | 21,814 | 1 of 36 | 91% |
| Half the gain alone | 21,701 | 1 of 12 | 90% |
| A threshold of 60% | 21,770 | 1 of 12 | 90% |
| The longest call whenever a rate limit is set | 21,792 | 1 of 12 | 77% |
| More candidate calls when a row must be lost | 21,677 | 3 of 12 | 86% |

With two generations in the queue, the longest call favoured one of them (74% of a fair share), so the rule applies only to one.
The margin is 1%, about three standard deviations. The cost is 5% more refused rows, and the worst tower's share falls from 93.4% to 92.8% on
average; one run missed the test's 85%. Half the gain would remove that cost, but it also slows the reaction to an overload of I/O, and
that was not measured on daemons.

On daemons, `avalanche_overload` ran three times each at `e362c870` and `ede41960`, alternating, with under 0.8% steal time. It shows no clear gain: the goodput was
2,545 to 2,800 rows/s before and 2,293 to 2,811 after. The worst tower's fair share fell from 77 to 85% to 65 to 78%.
Both commits recovered to only 78 to 82% on time, against the expected 99%. That machine computed about 3,500 rows/s where the scenario assumes 8,000, so the
ordinary load was probably near its capacity. [A later design](hub-load-control.md) removed this rule, and ruled out a regression.
