# One model of the tower link

## Problem

Version 0.1.0 had four queue models: a pacer, a sync window, an escalation window and a hedge policy. None knew a
deadline, and all were tuned at a 10 ms round trip. In the lab, a 35 ms link with slightly too much demand got 3.5% on time,
a 0.5 Mbps link 68%, and 45 ms got 37%. A 4 MB rollout took 93 s instead of 21 s at 3% loss, because sync read loss as congestion.

## Design

The tower keeps one FIFO queue per direction, drained at an estimated rate. That predicts each response's arrival.
Responses state how long the hub held the request, so a slow hub model is not link delay. Late requests get a refusal, because
dropping them removes the feedback exactly when a fade builds a queue. Rows wait in the tower and not in the link's queue, so an
overloaded link gets large batches of rows that can still be on time.

Considered and not built: one-way timestamps (three hub clocks with drift), and a least-squares fit over candidate rates (it
needs change-point detection, and NumPy on each response).

## What failed

These figures are from `tests/link/virtual_link.py`, the production code in virtual time, one run each. Goodput is relative
to the link's limit with five 8-bit rows per exchange.

### The minimum round trip

A longer route and a standing queue look the same. This took five attempts.

| Rule for raising the minimum | Overloaded 1 Mbps link, 25 ms, 8x demand | Route from 10 to 35 ms during a download |
| --- | --- | --- |
| Minimum of two short intervals | Crept to 47 ms: goodput 0.55, 32% late. With sync on a faded link it reached 350 ms. | No miss |
| Only if two intervals agree, less each sample's transmission time | 1.03, 0.9% late | Stuck at 29 ms and half the rate: the low rate explained the delay |
| The same, from the fastest raw sample | Crept to 38 ms, 4.6% late (with a higher drift target too) | Recovered in 1 s |
| Only samples after a pause | 1.03, 0.0% late | Stuck at 0.27 Mbps |
| Only empty pings after a pause (chosen) | 1.03, 0.2% late | No miss in 11 of 12 seeds |

The wrong guess was that data packets could serve as probes. Their transmission time depends on the rate that is in question.

### The rate

| Change | Before | After |
| --- | --- | --- |
| Divide the rate at once while the round trip keeps growing (made with the second rule above) | No goodput for 2 s after a fade to 0.25 Mbps | 0.95 in the second second |
| Require three growing round trips, not two | A longer route, which adds delay once per direction, cut the rate to as little as 0.75 Mbps in 0.1 s | |
| Drift towards the mean jitter and regress on size | `rollout_on_lossy_links` in the lab: 25 and 32 s, with estimates near 1.4 Mbps | 23.5 and 24.0 s; 29.4 s with 15% steal time |
| No upward regression above the budget | Estimates of 4 to 5 Mbps on a 2 Mbps link | 1.98 |
| Less redundancy where a datagram takes much of the slack (rejected) | `slow_long_link` 99.0 to 99.1% | 99.0 to 99.3%, but a busy 38 ms link fell from 99.98 to 99.76% |

The last row was a wrong diagnosis. All misses on the slow link are in its first 0.5 s, while the rate is still unknown.

### Admission

- Least-confident-first starved old rows in bursts that the link could have carried: 99.93% against 99.996% at 800 rows/s. It now
  applies only while the link sheds rows; otherwise the earliest deadline goes first.
- One expired row used to start load shedding, whose safety margin included the tower's own stalls. With 20 ms stalls every
  70 ms, 14% of the rows were shed on a link with room. Shedding now needs first transmissions to fill the link: under 1%.
- Host delay lowered the slack, which shortened polls and fragments, which cost more CPU. It now removes at most a quarter of the slack.

## Result and limits

Lab, three towers at 1,800 low-confidence rows/s with 128 features, one run per round trip. Each cell is the goodput and the late
share of sent rows, from 1 s after the fade.

| Round trip | 2 Mbps budget (1.6x) | 1 Mbps (2x) | 0.5 Mbps (4x) | 0.25 Mbps (8x) |
| --- | --- | --- | --- | --- |
| 10 ms | 1.02, 0.5% | 1.02, 0.6% | 1.01, 0.3% | 0.92, 0.6% |
| 25 ms | 0.98, 0.3% | 1.00, 0.3% | 0.94, 0.4% | 0.81, 0.1% |
| 40 ms | 0.90, 0.5% | 0.89, 1.6% | 0.71, 8% | 0.54, 20% |

At 40 ms and 0.25 Mbps, a single row needs 9 of the 17 ms that remain, so five rows cannot share an exchange.
Nine such towers with their hubs, relays and load on eight cores did far worse: 0.31 to 0.98 in one run, and 0.04 to 0.49 in a
later one, before the fade too. The likely cause is that hubs, relays and load shared three cores; it was not confirmed.
