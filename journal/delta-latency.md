# One slow hub machine set the pace of all deltas

## Problem

At full size, a delta took 0.5 s from sealing to its acknowledgement, and up to 18 s. The limit is 0.07 s: its bytes and two round trips. The guess was that the hub's control process has too much to do.
The logs of a later run showed something else. Seconds for half and 99% of the deltas of 8.6 kB, before the incidents:

| | Sealed to admitted | Admitted to saved | Saved to acknowledged |
| --- | --- | --- | --- |
| 57 hubs | 0.07, 0.35 | 0.16, 0.58 | 0.04, 0.13 |
| Three hubs with one machine on a saturated host | 0.38, 2.19 | 0.78, 2.96 | 0.06, 0.76 |

Each delta waited three times for *both* peers, and one queue of calls served both. During the import, those three hubs' uploads then filled `max_concurrent_uploads`, which caused 3,700 retries.

## Changes

| Change | Gain by itself |
| --- | --- |
| Each peer has its own queue of replications. Once two machines hold an accepted delta, the third gets 0.1 s, and its call continues | With a peer that answers after 1.5 s, an upload takes under 0.4 s in virtual time instead of over 1.5 s |
| A machine lists the incarnations that repair has read, if both peers are recovered | One wait for the slowest machine, and two of a delta's ten calls within the hub |
| Access credit keeps the sum of the deficits, and builds its arrays faster | For 300 towers, from 28 to 33 ms of CPU a second to 12 to 14, with equal grants. The arrays alone gave 22 |
| A hub keeps each manifest's content hash | Polls computed it, for about 0.2% of a core at full size |

Without the 0.1 s, a healthy hub would often acknowledge with two copies instead of three.

On daemons, in the runs of [rollback-latency.md](rollback-latency.md#on-daemons), one machine of each hub stops for 350 of every 400 ms:

| Seconds: half, 90%, last | 0.5.0 | New |
| --- | --- | --- |
| Sealed to acknowledged | 1.15, 2.16, 4.00; 1.07, 1.94, 3.18; 1.41, 2.81, 3.90 | 0.52, 1.61, 1.85; 0.63, 1.74, 1.95; 0.60, 1.93, 3.29 |

The next full run did not improve: half and 99% of the small deltas took 0.46 and 13.2 s, against 0.32 and 8.1 s, and 5,000 uploads met the limit. Its hub hosts had 7.5% steal time against 1.8%,
so that often no machine of a hub was fast.

## What stands in the way

- Admission still reads both live peers, because staleness counts from the newest generation that any of them knows. A third of the towers also upload to the slow machine itself.
- A healthy hub needs about 0.25 s, four times the limit: three calls of the tower, each read in batches every 25 ms, and consecutive durable writes of the copy and the verdicts on two machines.
- The control process's profile is flat. Of one core, the event loop's own frame took 11.8%, datagrams 3.4% without credit, credit 2.1%, the towers' handlers 2.1%, repair 1.3% and the server for peers 1.0%.
  Repair exchanges the whole verdict table after each change. Sending only differences would change the protocol, and was not tried.
