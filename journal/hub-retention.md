# Hubs that can replace the core's generations

## Problem

Eight scripted sequences lost or repeated a delta, or undid a command. The simulation had not shown them, because its checker
excused 4% of all deltas and it had no backup, pause or clock faults. There were two causes.

- A hub deleted a delta once it stored *any* later generation, also one of another lineage, and evicted the base of a delta that
  it still held. Recovery then searched for what happened to be left.
- Every manifest named the ledger of all deltas so far, and only the head's was kept. A backup brought weights, but not the IDs in
  them. One sequence served 2.0 times a delta's update.

## Options

| Option | Result |
| --- | --- |
| Search more manifests during recovery | Tried earlier and reverted. It cannot find what hubs have deleted |
| Fetch a missing base at fold time, with the old ledgers | A prototype cut declared losses from 266 to 0 in 396 seeds. It adopted weights without knowing their deltas, and still excused 280 |
| Merge the old, fleet-wide ledger of each adopted generation | Safe against a second fold. But that ledger lists deltas of withheld generations that may be lost, so hubs would delete them |
| An exact ledger per generation, and no other | A delta of an expired branch is folded again when a restored hub repeats it, and each lookup reads every tip |
| An exact ledger per generation, and their union in the core | Chosen. A recovery rebuilds the union from the generations that it really has |

Whether one generation contains another could be decided by comparing ledgers. Horizons break that: a descendant forgets old IDs, so
a strict comparison fails, and a comparison that ignores forgotten IDs finds any old generation contained in anything. The chain of
tower patches in the manifests has neither fault. Where manifests are missing, it errs towards keeping a generation.

Retention counts branches. An age in generations would expire everything at a skip of numbers, and would not bound the disk: with
every round rejected, 32 generations are 16 hub models.

## Numbers without a trusted clock

Two restores of one disk that exclude different hubs share no state. Only a clock can order their numbers, and only randomness can
separate them if the clock repeats. Both do not fit in 32 bits, since seconds alone take 30. Always drawing at random would let a
later recovery issue lower numbers even under correct clocks, and a tower that was moved from the excluded hub would then wait. So
the core uses its clock if another machine's agrees, and draws otherwise.

## Commands

A rollback now waits until a hub stores its weights. The validation rows stay off the hubs, because any tower can read a hub's
blobs. Only their hash is in the release, so a recovered core rejects rounds instead of silently validating nothing.

## Rebooted towers

Towers of a hub that was restored whole served generation 4 and then 2: all three old records arrived before the core's answer.
A tower now uses records that are not provably current only after two machines have failed to reach the core. Dropping that fallback
altogether would close the last gap, but towers would then stay down after a power loss that also cuts the uplink.

`init` puts the watermarks of hubs and cores in `/var/cache`, which file backups conventionally omit. An image of the whole machine
includes it, and no file can detect that. This is the price of not waiting for every hub after each reboot.

## Mistakes

- The first test of the leader's fence passed on the old code too. It paused the new leader after its write had been sent.
- At first a machine withheld its record until it had tried the core. The tower took that for an empty disk, and went back on the
  two other, older records. One of 482 seeds with extra core losses found it.
- A hub that remembered "the core knows this generation" for a current tip would have deleted that tip after the next core loss.
  The mark now never applies to a generation that the core requires.
