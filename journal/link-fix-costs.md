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
