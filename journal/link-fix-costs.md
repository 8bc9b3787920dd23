# What the fixes to hubs, towers and links cost

`cellcascade lab virtual scenarios/mixed_backhaul.toml --set topology.towers_per_hub=[60] --set groups.fading.count=4`, one run each
with the default seed. The full 150 towers need over an hour of CPU time for each side, and were not run to the end.
`9e1cd19` also has the other fixes of that day, such as those to the tower's API.

| Figure | `088a54c` | `9e1cd19` |
| --- | --- | --- |
| On time, of 1,512,381 escalations | 99.985% | 99.990% |
| Microwave | 99.966% | 99.977% |
| Distant | 99.993% | 99.989% |
| Fading links, during the fade | 99.30% | 99.44% |
| Tower cores | 6.19 | 6.18 |
| Escalations per hub CPU-second | 2,354 | 2,350 |
| Sync traffic per tower | 50.36 MB | 50.41 MB |
| Fullest 10 s window, of the budget | 95.9% | 95.9% |

No cost is measurable. Most of the difference is in misses from random loss bursts (190 and 131), so it is no evidence of a gain.

## The limit on an idle tower's backlog, and the rule for lowering the MTU

The same scenario with fewer towers, before (`d81895a`) and after these two fixes:

| Figure | Before | After |
| --- | --- | --- |
| 30 towers: on time, of 755,982 escalations | 99.988% | 99.971% |
| Its misses from loss bursts, and from link delay | 66, 14 | 174, 37 |
| Its tower cores, sync traffic per tower and fullest window | 3.15, 50.24 MB, 95.8% | 3.15, 50.29 MB, 95.8% |
| 8 towers: on time, of 201,336 | 99.991% | 99.996% |
| One microwave link with a download, 12 seeds: misses of about 130,000 rows | 60 | 24 |

The first run is worse and the others are better. Any change of timing draws other loss bursts, and one burst costs
several rows, so these runs show neither a cost nor a gain. All meet the target of 99.9%.

## The tower's decision path

A shortened `cellcascade bench tower` ran alternately on both commits. `805d4d0` has the fixes to the tower's API and clients.

| Figure | `088a54c` | `805d4d0` |
| --- | --- | --- |
| Small model, cores | 0.108 to 0.120 | 0.120 to 0.123 |
| Small model, p99.9 | 9.4 to 9.6 ms | 9.4 to 9.6 ms |
| Dense model, cores | 0.74 to 0.77 | 0.69 to 0.72 |
| Dense model, p99.9 | 14.2 to 18.6 ms | 12.8 to 14.8 ms |
| Dense model, deadline misses of each run | 44, 0, 0 | 0, 20 |

One run of `805d4d0` had one violation. Its third run timed out on a busy host, and the cause was not found.
