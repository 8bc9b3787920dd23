# A tower that escalated downloaded at 4% of its link if its uplink delivered packets in bursts

Found by a model that tested links. On a 2 Mbps link whose uplink delivered every 100 ms, 40 MB would have taken 63 minutes.

**Cause.** The requests of a slot reached the hub together, like those after a stall, and it refused all but one fragment's time of
them. The link model also takes the slots for a queue, and its low rate estimate shrank that limit to under one fragment.

**Fix.** For 10 s after the jitter bound exceeds 30 ms, the tower sets no limit. The hub still paces the fragments. Limits that
grew with the jitter gave only 17 to 22 kB/s in virtual time.

| Slot and round trip, in ms | Minutes for 40 MB before, projected from 2 MB on daemons | After, in one run |
| --- | --- | --- |
| 100, 30 | 63 | 11 |
| 80, 30 | 29 | 8 |
| 60, 30 | 25 | 6 |
| 40, 40 | 21 | 6 |

**Cost.** In virtual time, the share of rows on time during such a download fell by up to 8 points, from 16 to 40%. On any
link with that much jitter, fragments can delay rows after a hub's stall.

**Open.** The rate estimate can still stay near a tenth of the link's rate for minutes. With slots of 100 ms in virtual time, one first
minute averaged 17 kB/s, below the 22 that the limit of 30 minutes needs. Three whole downloads took 17, 17 and 26 minutes.

**Test.** `test_escalating_tower_downloads_at_40_mb_in_30_minutes_over_a_slotted_uplink`. Its case of 100 ms is marked `xfail`.
