# A lost hub site at full load, and a hub with 600 towers

## The questions for many machines

1. Do 150 towers at full load on mixed backhaul fail over to other hubs' real machines with 99.9% on time while the leading core site is lost too, and do the
   other towers keep 99.95%? On 32 cores, `hub_and_core_site_loss` answers this for 16 towers at a third of the rate on equal links. `mixed_backhaul` alone, with
   150 towers and one hub, needs all 32 cores, so its standbys and their own towers do not fit. The one run with 9,000 towers had 99.54% on noisy hosts.
2. Does one hub take 600 towers with deltas of 10 million parameters from end to end? The towers need 126 GB of memory and 96 GB of disk.

Both take 12 machines of 8 cores: one for the core, three for hub machines and eight for towers. The first needs eight to keep them half idle, and the second for its
memory and disk. The scenarios are `hub_site_loss_full_load` and `crowded_hub_learning`.

## The lost hub

The daemons were those of `9f2f7c3a`, on AMD EPYC virtual machines. Every run is listed.

| Seed | Steal time: mean; worst machine | The lost hub's towers: before the loss; from 1 s after it | The other towers | Late fallbacks | Deltas folded | New leader | Rollback |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 11%; 57% | 98.9%; 92.5% | 98.7% | 12,339 | 1,566 of 1,566 | 4.4 s | 2.4 s |
| 2 | 13%; 43% | 92.4%; 89.9% | 98.2% | 49,500 | 1,563 of 1,563 | 4.6 s | 2.2 s |
| 3 | 14%; 33% | 97.2%; 97.3% | 90.6% | 84,837 | 1,549 of 1,549 | 6.4 s | 3.8 s |

Both targets were missed, and the runs cannot say whether quiet machines would meet them. The on-time share followed each tower machine's steal time:

| Steal time | Machines in the three runs | On time |
| --- | --- | --- |
| Under 4% | 5 | 98.96 to 99.90% |
| 4 to 12% | 11 | 96.8 to 99.6% |
| 13 to 16% | 3 | 95.2 to 97.9% |
| Over 24% | 5 | 72.9 to 92.8% |

The towers attributed 87 to 95% of their misses to link delay and their own stalls. No label was wrong in 81 million decisions.

After the first run, two noisy machines were replaced, and their replacements had 14 and 15% steal time. The hubs were then given the three quietest machines
(0.4 to 2.3%), which had 3 to 24% in the next two runs. Steal time changed too quickly for a choice of machines to help. This question needs dedicated CPUs.

## 600 towers

The first attempt did not start: `publish` refused the 40 MB model, because 600 towers need 45 minutes to recover it through the default access budget of 300 Mbps.
The run had 600 Mbps, and 7.7% steal time.

All 1,900 acknowledged deltas were folded once, up to 484 in a round. The two rounds whose trials ended under load were released 49 and 51 s after their commits, and reached the last tower 1.5 and 2.3 s later.
After the load, canaries had no traffic, so three rounds were withheld, and validation rejected the last. The three rollbacks that towers saw missed `rollback_count`, which then had no `end_s`.
Escalations had 99.15% on time, and 99.98% on the one tower machine under 3% steal time. 1,687 fallbacks were late.

## The lost hub in virtual time

A run of 45 s without a core (the loss from 10 to 40 s, and 30% escalations from 25 to 35 s) has no steal time. The hub's towers had 99.94% on time from 1 s after the loss, and the others 99.993%.
So the links and the protocol allow both targets.
