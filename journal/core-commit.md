# Committing a generation

## Problem

A generation, its receipt, its release and the set of folded deltas must commit atomically on SQLite and on etcd, whose
requests are limited to 1.5 MiB. A round is 60 batches of 41 MB, and the core has 2 GB and 10 s.

## One record

The store holds one record of about 1 KB that names everything else by hash. The store interface is then two methods, a
deposed leader needs no fencing token, and a lost etcd cluster is rebuilt with one write. The price is that the ledger and
the list of recent manifests are rewritten whole for each generation, which is small beside a 40 MB model. A key for each
delta or tower was rejected on paper: 9,000 keys exceed etcd's default limit of 128 operations per transaction.

The ledger's hash is also in the signed manifest, and hubs keep the head's ledger. Without it, a core that lost its
disks could continue the chain but could not know which deltas it had folded.

## Intake

Sixty concurrent uploads are 2.4 GB, so chunks are spooled to disk and at most six batches are open at once.
`cellcascade bench core` uploads all batches at once without their link budgets, so they all finish together and the
time from the last chunk includes the backlog. Each cell gives three rounds of one run; runs were not alternated.

| Version | Machine | 60 hubs, seconds | 120 hubs, seconds |
| --- | --- | --- | --- |
| Read the spool file, decode the sum as `bytes` | 4 cores | 10.9, 10.4, 12.6 | |
| Map the file, decode the sum as a `memoryview` | 4 cores | 7.2, 6.9, 8.6 | |
| The same | 8 cores | 6.9, 6.7, 8.4 | 9.2, 9.2, 10.0 |
| No quorum read under the round's lock, and other changes of 30 minutes | 8 cores | 5.9, 5.7, 6.3 | 8.2, 8.9, 10.2 |

Timed alternately, five times each, loading one batch took 88 to 95 ms with the copies and 28 to 30 ms without; the rest
is SHA-256. Peak memory was 717 MB with 60 hubs and 930 MB with 120.

About 4 s do not depend on the hub count: 1.3 s to validate and calibrate the dense model on one core, at least 1.2 s to
send 45 MB to a second node within the link budget, and the rest to patch, train, hash and sync. The backlog added some
45 ms for each batch.

### The backlog of 120 batches

A batch costs 33 ms of CPU to hash and 35 to 45 ms to check and add. These runs had reserved cores of a fully loaded
machine, and only the three marked figures are consecutive runs. Each figure is one round, in seconds.

| Version, cumulative | 4 cores | 8 cores |
| --- | --- | --- |
| Before | 9.9, 10.5, 11.7, 10.9† | |
| One NumPy call per run of chunks instead of per chunk | 10.4, 9.8, 11.3, 9.1, 8.4 | 8.5 |
| Four threads per addition, six batches open, spool files deleted in a thread | 7.6, 8.6 | |
| The hub model trains while the tower model is validated | | 8.5 |
| Additions in int32, moved to int64 about every 29 batches | 9.0† | |
| One SHA-256 call per batch | 8.2† | 6.8, 6.7, 8.1 |

Threads alone gained nothing on 8 cores, although the same steps in isolation fell from 53 to 21 ms a batch. The guesses
were memory bandwidth and the scheduler. The cause was the hash: it took the interpreter lock after every 256 KB, so six
concurrent loads needed 112 ms each. With one call they need 45 ms. The gains of the concurrent training and of int32 are
within the noise of these runs; in isolation, an addition takes 15 ms in int32 and 18 to 25 ms in int64.

Two options were rejected. Hashing chunks as they arrive would no longer detect a damaged spool file. Admitting few uploads
at a time would shorten the measured interval, but delay the commit at real link budgets.

## Wrong guesses

- A single site first waited only five poll intervals for the hubs' reports after a start. With an old disk and an
  unreachable hub, it could then reuse a generation number. It now waits for every hub, and pays with availability.
- The heartbeat first showed only that the leader had a quorum. A leader that lost its hubs but kept the witness would
  have led for ever and folded nothing. The heartbeat now carries the number of towers that the leader hears from.
