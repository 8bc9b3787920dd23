# Deadline scheduling at the hub

## Problem

The [third overload design](hub-overload.md) reached 77% to 83% of the model's rate. It had a time limit of 12 ms per batch, a
feedback loop that shrank the limit, a fixed wait of 2.5 ms, and five settings. It ignored each request's own deadline,
so nearly idle hubs refused requests from long links as overload.

## Options

| Option | Verdict |
| --- | --- |
| Each call takes what arrived during the previous one, and the rest is refused | The old design. It refuses rows of a burst that could have waited. |
| Earliest deadline first, always | In overload the earliest deadline is always near, so calls become short. Used only when its whole schedule loses no row. |
| The largest call that fits | Starves towers on long links. Not built. |
| Requests in fair order, each taken if it fits its own deadline and those before it | Chosen for overload. A deprived tower on a long link shortens the call by itself. |

Goodput in virtual time, at 3 and 8 times the model's rate in calls of 240 rows:

| Slack of the requests | 1.3 ms + 135 µs per row | 0.9 ms + 280 µs per row | Worst tower's fair share |
| --- | --- | --- | --- |
| 40 ms | 89%, 89% | 94%, 93% | 93% |
| 13 to 45 ms | 77%, 76% | 87%, 86% | 94% |
| 40 ms, two generations | 87%, 87% | 91%, 91% | 83% |

## Results on daemons

The target of 90% is missed, and **goodput did not change measurably**. Three alternating runs, with 32 towers, one
worker, and a demand of 11,500 rows/s on six shared CPUs:

| | Old | New, before the overload margin |
| --- | --- | --- |
| Goodput, rows/s | 2,342, 3,454, 3,212 | 2,766, 2,762, 3,195 |
| Timeouts | 204 to 230 | 556 to 1,010 |
| Worst tower's fair share | 92% | 81% to 88% |
| Recovery | 0.1 to 0.2 s | 0.1 to 0.3 s |

With the final code on an 8-core machine, goodput was 67%, 81% and 126% of the timed capacity at 3 to 4 times that demand, and 69% to
74% at 8 times. The worst tower had 86% to 90% of its fair share, and recovery took 0.1 s. Earlier runs gave 78% to 95%, and 59% to 77%.

The 126% shows the error of the reference. A virtual CPU took between 240 and 530 µs per row from one second to the next,
and was usually faster before and after the load than during it. The lab therefore also times the model during the overload, on the
killed machine's CPU. That removes the bias, but not the difference between two CPUs.

A trace of the worker does not depend on its speed. At 7.5 times the capacity it spent 93.5% of its time in the model, and 5% on the
fixed cost of 60 calls per second. Another 5% of the rows timed out. That is about 85% of the model's rate.

The gains are elsewhere: waits and calls follow each link's slack, no setting is left, and scheduling has 15 constants.

## What failed

| Attempt | Observation | Change |
| --- | --- | --- |
| Plan with the mean cost | 3% to 12% of the computed rows were late, because calls vary by 20% | A margin of three mean deviations: under 2%, and 817 timeouts instead of 2,289 |
| A margin of 4 ms in overload | 261 to 636 timeouts, but a tower with 13 ms of slack got 58% of its fair share | 15% of the call's duration |
| One target load of 1.2 for rows and I/O | Where I/O dominates, goodput fell to 2% in virtual time. The rewritten test asserted only that a limit exists; a second model's audit found it | I/O aims at 0.85: goodput 86% |
| Add the call's fixed cost to the wait | An overestimated cost was corrected too slowly | At most the wait itself |

## The benchmark

`bench hub` let a tower send any number of requests at once, and the worker answered them in one datagram. It now sends at
most one request per tower in 4 ms, from 300 towers, which limits the rate to 60,000 requests/s.

| Rows per CPU-second | 1 row per request | 4 rows |
| --- | --- | --- |
| 32 idle CPUs: cellcascade, mosec, ratio | 45,600, 12,300, 3.7 | 138,100, 45,300, 3.1 |
| 6 CPUs of a busy machine | 40,800, 21,200, 1.9 | 142,500, 72,200, 2.0 |
| There, a wait of 8 ms against 4 ms | 56,600 against 43,600 | 179,100 against 154,500 |

The target of 5 is missed. In a loop without sleeps, a request of one row takes 9.3 µs: 3.6 in `sendmmsg`, 2.4 for the envelopes,
1.0 in the model and 2.3 for receiving, decoding and the softmax. After a sleep of 3 ms the same batch takes 16 to 19 µs per request, with or
without garbage collection, and in the daemons 23. The kernel, the cipher and the model alone would allow about 150,000 requests
per CPU-second with warm caches. The longer wait was not kept, because a tower needs that slack for a retry.
