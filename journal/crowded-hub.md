# A restarted hub with 600 towers

## Problem

After all three machines of a hub restarted, its 600 towers needed 4 to 7 s to escalate normally. On 8 busy CPUs they never did: 956 of 1,800 key exchanges
succeeded, 844 timed out, and 61 towers had no session after 22 s.

## Floor

The control process needs 0.65 to 0.8 s for its imports on an EPYC, and a worker 0.55 s more. Meanwhile, a tower notices the restart with its next heartbeat or poll, within 1 s,
and a key exchange takes three round trips and about 1.5 ms of the hub's CPU. One session is enough to escalate, so each machine needs only 200. That is about 1.8 s for the last tower.

## Cause

The key server accepted one connection, and then slept for 4 ms. In a busy event loop, that is far fewer than the 250 a second that it allows. Once the listen queue was longer
than the towers' timeout of 5 s, it served only connections that they had given up, and their retries kept it full.

The first guess was the towers' handshake budget, which charges failed attempts in full. It refills from the idle classes, so it was not the cause.

## Changes

`crowded_hub`, shortened to 20 s, on 32 EPYC cores. Times count from the start of the processes. Two runs with over 20% steal time are left out; both missed by seconds.

| Change, cumulative | First session: median, last | On time from 2 to 3 s |
| --- | --- | --- |
| Release 0.4.3, two runs | 1.8 and 2.0 s; 3.8 and 4.2 s | 73.8, 71.4% |
| Accept in batches of 16, with a burst of one second's rate | 1.35 s; 2.5 s | 97.5% |
| A tower delays its further sessions by 0.3 to 0.9 s, and the control process imports ONNX only on demand. Two runs | 1.2 and 1.4 s; 1.6 and 2.3 s | 100, 99.4% |

The last two changes were not timed apart. The import takes 0.2 s on a Xeon.

Keeping sessions on disk across a restart was not built. It would not help after a reboot, and it would store keys and lose the replay windows.

## Under load

`crowded_hub_incidents` has 2,400 escalations/s. One run each:

| Towers in a process | Code | Rolling restart | Mass reconnection | Rollback | Its duration |
| --- | --- | --- | --- | --- | --- |
| 30 | 0.4.3 | 100% | 100% | 99.75% | 1.2 s |
| 30 | With the batched accept | 99.998% | 100% | 98.83% | 1.4 s |
| 10, as in the scenario | All changes | 100% | 100% | 100% | 1.4 s |
| 10, with up to 7.5% steal time | All changes | 99.997% | 100% | 99.94% | 2.4 s |

The misses of a rollback are tower stalls. An activation takes about 10 ms of a tower's threads, for its files and its model objects, and in the lab all towers
of a process share one interpreter. The scenario therefore has 10 in a process. The rollback's activation was not made cheaper, and why it cost more than in 0.4.3 was not traced.
