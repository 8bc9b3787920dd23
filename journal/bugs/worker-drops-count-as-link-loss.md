# Service that stays poor after an overload

A model that ran `avalanche_overload` on slower hosts saw only 92 to 94% on time after the overload. It suspected the normal load, and hub drops
that count as link loss. The first explains that figure. The second is a separate bug.

## The scenario's normal load

The same runs with and without the overload. A slower host is a costlier hub model. Each figure is the on-time share of the final phase in one run.

| Run | After the overload | Without one |
| --- | --- | --- |
| Virtual time, 150 towers, twice the model's cost, from 1 s after the overload | 91.3% | 91.1% |
| The same with 2.5 times the cost | 71.7% | 71.8% |
| Daemons, 16 towers, 0.25 cores per machine, twice the cost | 20.5% | 18.4% |
| Daemons, 16 towers, 0.35 cores, 0.6 times the cost | 99.28%, with 4.5% steal time | 99.92%, with 0.2% |

At half the speed, two machines compute about 2,900 rows/s, and the normal load is 3,000. The overload is not the cause.

## Drops that sustain themselves

A worker that I/O limits drops requests from its backlog unread. Towers counted them as link loss, and sent more copies, which kept the backlog.
In virtual time, 16 towers sent 550 rows/s over lossless links to a worker with 0.15 cores, and 8,000 rows/s for 3 s. All were on time before the overload.

| A loss is not counted if the next response | Estimated loss after the overload | On time from 2 to 10 s later |
| --- | --- | --- |
| (Always counted) | 5.3% | 71 to 77% |
| Carries a rate limit | 2.5% | 90 to 100% |
| Was held for more than 18 ms | 0.9% | 100%, but 86 to 98% with a round trip of 35 ms |
| Does either (chosen) | 1.0% | 100% with both round trips |

Those trials skipped the sample. A tower that starts during an overload then keeps its cautious first estimate, and a worker's goodput fell below 90% of its
capacity. Such a sample now counts with the measured loss ratio instead.

The cost is that a tower does not notice a change of its link's loss, or a policer, while every worker is backlogged. Three virtual scenarios with 1 to 2% loss
(dense models, stalling workers, an overload) were no worse. This bug was not reproduced on daemons. A later attempt with 8 towers was
inconclusive: 91.6% on time after the overload without the fix and 99.1% with it, but at 27 and 15% steal time, and the towers saturated before the hub. Test: `tests/hub/escalation/test_overload_recovery.py`.

A model whose every call exceeds 18 ms does not hide loss, because probes and repeated answers need no call. With calls of 19 or 24 ms, 20 or 100 rows/s
and 2% loss each way, the estimate was 2.6 to 3.2%, against 3.5 to 4.0% without the rule on hold time. The on-time share differed by up to 3 points, in
both directions.
