# Access-link credit

## Problem

150 towers with 2 Mbps each share a 150 Mbps access link. Three hub machines have no leader, and any of them can restart
without memory of what it granted. The rollout figure counts the last tower, so sync must be fair.

## Options

| Option | Result |
| --- | --- |
| No credit, fast physical links | 30 towers, 30 Mbps budget: 191.5% of the budget. |
| No credit; delay-based back-off on a link physically limited to the budget | 40 towers, 40 Mbps: 103.2% of the budget, because requests count too. Towers finished between 49 and 71 s. |
| Equal static shares | Not built. A busy tower could not use the shares of idle ones. |
| A guaranteed 40%, and leases from a static third of the rest on each machine (chosen) | 30 towers, 30 Mbps, fast links: 93.7% of the budget, no violation. |

A machine counts a tower's largest unexpired lease against its third. Counting the lease that the tower last confirmed
would free credit about 2 s sooner, but needs an order among heartbeats across sessions and restarts. The surplus is handed
out in advance, so the delay matters only when the link is full.

Syncing towers get equal rates *beyond their escalations*. With equal total rates, a tower at 2,000 decisions/s would
spend about a fifth of its share on escalations and finish last.

## Rollout storm

The 6 GB need 320 s at 150 Mbps. Escalations and control traffic take about 2% of the link, so the bound is 326 s and
the target 408 s.

| Run | On time | Last tower | Fullest window | Late decisions of 12.6 million |
| --- | --- | --- | --- | --- |
| 2 Mbps links, six 8-core VMs | 99.918% | 396.4 s | 93.9% | 27 |
| The same, with the final sync back-off | 99.900% | 396.4 s | 93.9% | 361 |
| 100 Mbps links, six VMs | 99.952% | 396.1 s | 93.9% | 36 |

396 s is 1.21 times the bound. Headers and requests cost 8%, the reserve for bursts and handshakes 6%, and the rest is control
traffic and the hub's own download. An exact log of the last 10 s instead of token buckets could win back part of the 6%.

Three towers are cut off for 4 s, which accounts for 0.025% of misses in each row. The late decisions that were examined fall in
pauses of 40 to 140 ms of one process or of a whole VM; in the second run the load generator was 102 ms late as well.

The scenario needs about 15 busy cores. On three VMs, the hosts reached 99.07 to 99.79%, and lost 0.15 to 0.4% in the
seconds in which their 50 towers all verified and loaded the model. On one 8-core VM, a shortened run reached 84%.

## Periodic sync starved escalations

On real machines, a tower was held at 680 escalations/s of the 1,215 that its link carries, and shed 16,079 rows in 20 s,
while the access link ran at a third of its budget. The allocation was right, but it was never granted: a tower that
syncs once per lease renewed its largest lease indefinitely, so no credit became free. A grant beyond a tower's own
escalations now leaves room for what other towers' escalations still lack. In a 20-tower model of that run, the busy
tower reached its link rate within 5 s on all 8 seeds; before, 6 seeds stayed at 16% to 88% of it. The change only
lowers a grant, so the budget bound is the same.

## Guests cost home towers answers

With standby hubs, the reference hub (150 x 2 Mbps on 300 Mbps) needs credit, and lent a third of its link. A home tower whose demand jumped waited for its
next heartbeat, for the guests' leases of 3.5 s, and for another heartbeat. With a machine down it had 87% of its budget.

The 10 s window sets the bound. If guests hold a rate g for a time L after home towers have jumped to their full rate, g x L must fit what the home
towers' escalations leave of the window, which is about one second of the link. So a large g needs a short L, and some class must pay.

| Option | Result |
| --- | --- |
| Lend only the share of transfers | Computed: guests get 9% of the link. The towers of a lost hub need 20% in an avalanche |
| A larger burst, with the leases unchanged | Computed: 14% |
| An overdraft from the unused tokens of the last 10 s | Computed: 16 to 25%. A restarted tower forgets its debt, which breaks the budget |
| A tower takes over a silent machine's share | Not built. It must first outwait every lease that the machine may grant behind a one-way cut, about 12 s |
| Guests' leases of 1.1 s, transfers give up their share, and a burst (chosen) | 24% for guests |

These are answers in the 12 s after four home towers jump from 50 rows/s, beside four saturated guests. They are from virtual time, with 200 features.

| Access budget, rows/s of a home tower | No guests | Before | After |
| --- | --- | --- | --- |
| 8 Mbps, 700 | 33,480 (all) | 31,442 | 33,480 |
| The same with a machine down | 33,480 | 30,534 | 33,480 |
| 8 Mbps, 1,200 (saturated) | 39,799 | 34,577 | 39,757 |
| The same with a machine down | 39,657 | 31,280 | 39,647 |
| 5 Mbps, 400 | 19,028 (all) | 16,379 | 19,028 |

Home towers no longer need surplus for a jump, so the guests' whole part stays free, instead of 10% of the link. Three guests at 800 rows/s beside nine
home towers at 100, on 18 Mbps, are on time with 99.93% from 1 s after the loss, instead of 90.9%. With the home towers at 800 too, it is 39% instead of 2%.
In 48 random runs with jumps, downloads, loss, restarts and partitions, the fullest access window was 93.6%.

On real machines, 300 guests in an avalanche had 64 to 96% on time for five seconds, on access links that were a third full. Virtual time reproduces it with 14 guests
beside 20 home towers on 40 Mbps of mixed backhaul, all at 162 rows/s with bursts. These are the guests' `link_capacity` misses of about 15,000 rows, from 1 s after the loss:

| Step, in addition to those above it | Seeds 1 to 3 |
| --- | --- |
| Before: 10% of the link is free for a failover | 3,173, 970, 2,238 |
| The guests' whole part is free, and each one's peak precedes any headroom | 328, 233, 253 |
| Headroom in steps, and a small part of each lease that lasts 3.5 s, so that a guest can pay for its heartbeats after a lapse | 190, 91, 47 |
| A guest may always renew its target. Each had been reduced by the whole deficit of the home towers | 402, 132, 273 |
| Targets are scaled to what the home towers' unexpired leases leave. Before, the last guest to ask bore the whole difference | 27, 22, 21 |
| A guest without a transfer gives that share to its escalations | 0, 13, 0 |

The same run showed a rollback of 134 bytes that took a quiet guest 11 s. Its credit followed its escalations, so polls, reports and heartbeats shared 3 to 4 kB/s.
Three calls took it 2 to 6 s in virtual time, and 0.1 s with a further 6 kB/s that control traffic gets first.

A pool of 34% also gave 0, but cost saturated home towers 3% with a machine down.

Wrong turns:

- Paying for the burst in the access plan slowed every rollout by 3%. A tower now pays only while it lends, and until its bucket is full again.
- Each transfer gave way by the whole deficit of the escalations, which idled a quarter of the link for 3 s after a failover. It now gives way in proportion.
- Filling the burst takes 0.4 s from transfers, so a threshold at which a downloading tower hovered cost 5% of the link.
- Taking each quarter second's demand as the peak raised it by noise. Home towers at 40% load then claimed the whole pool, and a guest lost 1,132 of 1,200 rows.

The cost: guests on an oversubscribed link could take up to 60% of it while the home towers were idle, and now get 25%.

### At the rehearsal's size

`hub_loss_in_avalanche` is a tenth of the rehearsal in which the guests were slow. At its full 650 towers in virtual time, the 300 guests had 79% on time in the first second, and 99.97% of 176,000 rows
after it, with 6 misses from link capacity. The home towers had 99.99%, with 2 such misses in the whole run. So the changes above hold at that size, and no more were made.
Of the first second's misses, 70% were sent to the dead hub, and 30% waited for credit.
