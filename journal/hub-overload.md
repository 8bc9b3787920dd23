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
