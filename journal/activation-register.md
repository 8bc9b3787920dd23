# What a rebooted tower may serve

A tower on tmpfs loses its watermark in a reboot, and its disk may be an old copy. The first rule accepted a release that the
core had confirmed since the tower started, or one from three machines that had each heard from the core since their own start.
It was both unsafe and too strict:

- A tower on generation 4, re-homed to a hub that was cut off at 1, served 1. "Heard from the core since its start" says nothing
  about what the tower did at another hub.
- The tower stayed `not_ready` if its hub had restarted without an uplink, or if the core and one machine were down.

## Options

| Option | Result |
| --- | --- |
| Trust the tower's disk | Fixes the three reported cases, and goes backwards after any restore. Kept only as an extra lower bound. |
| Make each release durable on two machines, and read two | Not built. The bound is the tower's *target*, so a tower that reboots while a model is in transit, or that cannot fit it, serves nothing. It also misses re-homing. |
| Record each tower's activation on two machines, and read two (chosen) | The bound is exact, and a hub has no record of a tower that it has not seen. |

The register keeps the maximum. The tower is its only writer, so any message from the running tower makes a machine's record
current again, and the machines need no repair protocol. A record carries the tower's `rehome_count`; without it, a tower that
moved away and back would find a record from before the move.

## Cost

Activation now needs two machines. An earlier entry (generation-transfer.md) rejected that. It cannot be avoided: two machines
that have lost the core and their peer cannot tell whether the peer is dead, or is giving the tower a newer generation.
Either they may not answer a rebooted tower, or the peer alone may not let it activate. One lost machine is the more common
fault. Towers with a persistent watermark could be exempt, but then losing that watermark would be unsafe.

The first draft forwarded each activation to the peers in its own HTTP call. A rollback would have opened about 50 TLS
connections per pair of machines at once, so forwarding and disk writes use group commit.

After a reboot of the whole hub no record is current. Reading all three then tolerates one old disk, as delta recovery does.
The core's confirmation is preferred when there is one.

## Mistakes

- Resuming the stored generation went through the normal activation path, whose garbage collection deleted the interrupted
  download. An existing test caught it.
- A tower that rebooted during a download learned its bound while the download loop was busy, and served nothing until that ended.

120 further seeds of the random-fault test, with restores of any number of disks, found no decrease.
