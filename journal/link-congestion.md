# Pacing and back-off on tower links

## Problem

The token buckets hold the budget, but not the queue. Sync may save up 33 KB, which is 130 ms of a 2 Mbps link, and a link
can fall below its budget without notice. Unless stated otherwise, each figure is one run on an 8-core VM.

## Pacing

8 towers at 1,000 decisions/s download 9 MB over 2 Mbps links with 0.1% loss.

| Pacing | Back-off | On time | Rollout |
| --- | --- | --- | --- |
| On | On | 99.994% | 48.6 s |
| Off | On | 99.950% | 48.6 s |

Pacing gains less than expected, because a drained bucket releases packets evenly by itself. It matters after a stall.

## Sync back-off

`scenarios/degraded_link.toml` lowers the links to 1 Mbps and then to 0.5 Mbps during a rollout.

| Controller | On time | Misses in the 5 s after the drop to 0.5 Mbps | Rollout |
| --- | --- | --- | --- |
| None | 41.0% | 898 | 64 s |
| Halve the window after three late packets | 99.53% | 40 | 70 s |
| Also hold back at the first late packet (chosen) | 99.80%, and 99.78% with another seed | At most 24 | 69 s |

Holding back only until the next timely packet let the window grow to its cap and oscillate: in a simulated 1 Mbps link,
the 99.9th percentile of the queue rose from 25 to 34 ms. Taking half a packet off the window as well gave 21 to 23 ms at every
rate from 0.5 to 1.5 Mbps. It costs throughput on a slow link: 80% of 1.5 Mbps instead of 96%.

### What failed

- **A wrong diagnosis.** A 40-tower storm used only 73 to 83% of its access link, because the windows had collapsed. The
  guess was scheduling delay in the hub and the towers, so both now subtract the time that a packet waited in their socket.
  That changed nothing: the delay was in the lab's relay, and real-time priority for the relay gave 93%. The subtraction
  stayed, because it lets the hub read its socket in batches without slowing any tower.
- **One bad sample as the base round trip.** In a 150-tower storm, single towers fell to half their rate and stayed there after
  the load had ended. A stall between two clock readings can yield a sample below the true minimum, after which
  every packet looks late. The base is now the third-lowest of 90 heartbeats, and the effect has not recurred. The larger of two
  consecutive heartbeats was tried first; on a slow link both rarely find the queue empty, so the base crept up.

## Escalation back-off

The first design backed off only sync. With 1 Mbps of escalations on a link that fell to 0.5 Mbps, the queue stayed full.
No escalation was on time, control calls expired too, and a release took 21.7 s: it arrived when the link recovered.

Delay cannot be the signal, because a costly hub model is slow too. The tower instead halves its escalation bytes in
flight when no machine has answered anything for 60 ms. Any response proves that all earlier requests have left the queue,
so a dead machine does not trigger it.

`scenarios/degraded_link_overload.toml`, in which the two links could carry about 760 rows/s:

| | On-time rows/s while degraded | Release reaches the towers |
| --- | --- | --- |
| First version | 0 | 21.7 s |
| `escalation_backoff = false`, with later routing changes | 58 | 3.7 s |
| On (chosen) | 511 | 1.6 s |

## A fade during a download

`fades_during_download` had 99.57% on time in virtual time, and 98.3% in the 10 s after a drop from 2 to 0.7 Mbps.

**The floor.** The tower learns of a fade one return trip after the first late fragment, and its requests are then a further trip from the queue. At 22 ms, about 33 ms of
fragments enter at the old rate. They delay rows beyond their slack for about 45 ms, which is 2.3 rows at 50 rows/s.

**The causes,** from a trace of one fade. The tower kept requesting fragments for 20 ms after the first late one, because it waited for two overdue responses and added two margins.
Then the rate estimate needed 0.4 s, and the download built a second queue at 1.25 Mbps. The fast rule needed three consecutive longer round trips, and the small responses
between the fragments kept resetting it.

Misses per fade, over 8 seeds:

| Change | To 0.7 Mbps | To 1 Mbps with loss |
| --- | --- | --- |
| Before | 6.9 | 5.4 |
| Pause at the first overdue or late response, alone | 4.0 | 2.5 |
| Pause only when overdue, and take the rate from the arrivals of a growing queue | 3.6 | 2.8 |
| All of it | 2.1 | 1.3 |
| The same with the three limits below (chosen) | 2.5 | 2.0 |

A fixed window was not built: one round trip of fragments at 2 Mbps is already the queue that the old code built. The download's rate before the fade stayed at 200 kB/s.

The unlimited version failed three existing tests:

- A sudden jitter of 15 ms looked like a growing queue, and cut the rows on time from 670 to 211. The queue must now exceed 30 ms. Restarting the measurement whenever the queue shrank did not help.
- Rows that waited on a slow uplink paused the download, which fell from 109 to 96 kB/s. A late row now counts only if it is late by twice the jitter.
- A hub that ran for 2 ms in 40 slowed a download by 4%. A tower without rows keeps the wider margin.

The scenario then had 99.89 and 99.86% with two seeds. With only five towers, one of three seeds had 99.77%, so the margin to 99.8% is small.

### Other links

Virtual time, on-time % for seeds 1 to 3, at `da5a41b` and `10734c3`. The larger scenarios ran with 2 to 20 towers. The second commit also has that day's changes to towers and hubs.

| Scenario | Before | After |
| --- | --- | --- |
| `degraded_link` | 99.65, 99.79, 99.72 | 99.97, 99.89, 99.90 |
| `degraded_link_overload` | 99.61, 99.75, 99.71 | 99.65, 99.76, 99.62 |
| `policed_link` | 99.87, 99.78, 99.75 | 99.78, 99.80, 99.76 |
| `random_links` | 99.997, 99.986, 99.993 | 99.983, 99.990, 99.993 |
| `slow_hub_machine` | 99.989, 99.981, 99.977 | 99.983, 99.973, 99.975 |
| `stalling_workers` | 100, 99.992, 100 | 100, 99.992, 99.996 |
| `miss_causes` | 82.3, 83.4, 83.6 | 83.0, 82.9, 82.6 |
| A rollout on lossy links, about 2,400 rows | 100, 99.88, 99.88 | 99.76, 99.88, 99.92 |
| A long link that is slow; one that is full | 99.43, 99.45, 99.39; 99.994 or more | 99.39, 99.45, 99.36; 99.998 or more |
| `unequal_paths`, `mtu_black_hole` | 100 | 100 |

No mean fell by more than its spread over the seeds. `slow_hub_machine` is lower in all three, by 0.002 to 0.008 points.
