# No step of a rollback waits for one machine

## Problem

With 9,000 towers, a lost hub and a lost site, a rollback reached half, 90% and the last of the towers after 2.3, 12 and 20 s ([time-profile.md](time-profile.md)), and after 1.2, 2.0 and 11.7 s in the next run.
The targets are 2 s for 90%, and 5 s. The limit is 0.15 s: a commit, and round trips for the release, the manifest and the activation record.

The last towers belonged to three hubs that each had one machine on a saturated host. `tests/generation/linked_fleet.py` reproduces that in virtual time, with the production sync on the
production link. A trace of one tower showed that it used one machine for each step, and that a slow machine makes just enough progress not to time out:

| Step | Seconds at the slow machine |
| --- | --- |
| The long poll | 2.0, and once over 5 |
| The manifest, from the machine that had answered that poll | 8.0 |
| The activation record, at a random machine | 2.6; 5 at a dead one |

A slow machine's old status also made 260 towers of the full run change to their standby, which cancelled their records.

## Changes at the tower

Seconds from the release to half, 90% and the last of the towers, in virtual time. There are six home towers and six guests, one site is dead, and each figure has six seeds.
The saturated machine has 0.3% of a core, and is the one that polls the core for its hub.

| | One machine stops for 2 of 4 s | One is saturated | One dies at the release |
| --- | --- | --- | --- |
| Before | 0.29, 1.31, 3.09 | 1.31, 6.61, 12.57 | 2.01, 5.68, 7.04 |
| Mainly: the other machines wait 0.25 s instead of 1 s for the one that polls the core | 0.28, 0.68, 2.90 | 0.58, 6.28, 13.23 | 0.95, 6.22, 7.36 |
| Mainly: long polls skip a machine that answers 0.25 s later than the fastest | 0.21, 0.49, 2.28 | 0.98, 1.42, 4.54 | 1.45, 5.74, 7.86 |
| Mainly: the manifest and the record are hedged | 0.23, 0.68, 1.93 | 1.19, 2.64, 4.46 | 1.00, 2.91, 5.61 |
| All three | 0.21, 0.46, 2.28 | 0.45, 0.71, 5.46 | 0.61, 2.80, 5.61 |
| Also: one manifest read at a time, and an overdue long poll is abandoned (chosen) | 0.21, 0.49, 1.87 | 0.45, 0.75, 1.71 | 0.59, 1.87, 2.41 |

Each "mainly" row switches off the other two of those three changes. They all keep a smaller one: while a rollback is due, a tower stays with the machine that has just answered.
Without a slow machine, the figures are 0.28, 0.41, 1.54 before and 0.20, 0.40, 0.96 after. With all machines stopped for 15% of the time they are 0.30, 0.57, 0.99 and 0.31, 0.62, 1.06.

Two attempts failed at first:

- Staying with one machine hid that both others were dead, and the change to the standby took over 5 s. After a whole poll, the tower now probes them.
- After a failed poll, three calls returned the release together, and each hedged its own manifest read. That used up a guest's control budget for 3 s.

Only rollbacks are hedged, because a hedge can triple the calls to a hub that is slow as a whole. A slow machine is probed every 3 s, which adds a third to a tower's polls.

## Changes at the hub and the core

| Change | Evidence |
| --- | --- |
| A rollback to served models precedes garbage collection, and skips the checks of files | From learning the release to serving it, a healthy machine took 0.06 to 0.11 s on daemons, and now takes 0.02 to 0.04 s. At full size, the median had been 0.2 s |
| It also bypasses a load in progress, in the installer and in the worker | It waited for the whole load of a canary, which takes 25 s for 2 GB. Now it takes under 0.5 s in virtual time, and a real worker serves it during a load that never ends |
| The core commits a guest's registration without a first read, and retries after a conflict | A trace on daemons showed reads of 0.2 to 0.8 s after a rollback, and conflicts with the commits that follow it. This change was not timed by itself |

## On daemons

32 towers at three hubs on three shared CPUs, with one hub and the leading site dead. One machine of each other hub stops for 350 of every 400 ms. Each run has two rollbacks, and the versions alternated.
Steal time was under 0.3%, and the CPUs peaked at 76 to 98%. The new version also has other changes since 0.5.0.

| Seconds: half, 90%, last | 0.5.0 | New |
| --- | --- | --- |
| A rollback, from its commit | 1.58, 2.75, 3.33; 1.23, 2.37, 2.68; 1.32, 2.56, 3.67 | 0.70, 1.16, 1.65; 0.53, 1.09, 1.47; 1.04, 2.48, 2.78 |

In one more run, with learning, four rollbacks reached the last tower after 1.1 to 2.2 s. A fifth, to an older generation that towers probably had to read
from their disks or download, took 6.3 s while tests competed for the CPUs. That run had 8 late fallbacks, and no other violation.

## At full size

A second run of 9,000 towers had these changes, and slower hosts: 6.2% steal time on the towers' against 1.7%, and up to 22% on the hubs'. Seconds from the commit:

| | Before | After |
| --- | --- | --- |
| Hub machines serve it: half, 90% | 0.54, 1.02 | 0.40, 0.70 |
| Towers: half, 90%, last | 1.20, 1.96, 11.69 | 1.27, 1.97, **8.15** |
| The 7,814 towers that kept their parent | | 1.27, 1.89, 4.47 |
| The 111 that changed to their standby | | 7.61, 7.93, 8.15 |

Those 111 changed after 1.2 to 2.8 s, although every hub machine served the rollback within 1.6 s. A new guest then needed 6 s more, probably because it has only 3 kB/s for the manifest.
So a home hub that has the core now gets three poll intervals instead of one. That costs 2 s if it really cannot serve the rollback. **This last change has not run at full size.**
A later, automatic rollback of that run took up to 8.6 s at one hub of 300 towers without any change of parent; that was not traced.

## What remains

| Wait | Why it stays |
| --- | --- |
| A guest waits for one more commit of the core: 0.4 s at full size, about 1 s on the shared CPUs | A rebooted tower's [lower bound](standby-activation-bound.md) needs it |
| A machine that dies during a long poll hides the rollback for up to 1.75 s | Polls at two machines would double the idle traffic |
| A hub polls after the core's hint, and the site confirms that poll with its quorum: 0.4 s at full size | The hint could carry the release. It would then bypass the checks for a replaced or outdated core, so this was not tried |
| A tower builds the restored model's runtime again: 0.1 to 0.14 s of CPU for a dense 40 MB model | Keeping the runtime would cost 22 to 41 MB |
| A tower that lacks the restored model downloads it | It already prefetches the rollback target |
