# The hubs' quorum decides what the core has committed

## The problem

Up to 0.4.3 the core committed alone. After a loss it inferred what it had done from clocks, watermarks, equal weights and a
file in the deployment directory. Each inference had a counterexample: a number was issued twice, a confirmed command was lost, or a
delta was in two retained generations. Fixing them one by one doubled `core/recovery`, while the expected failures grew from 18 to 64.

## Invariants

1. **Quorums intersect.** Of n hubs, a write needs ⌈n/2⌉ and a recovery ⌊n/2⌋ + 1. A hub counts with two of its three machines.
2. **A machine that may have lost records counts in no recovery.** A volatile watermark proves that a restarted process has lost
   none. Otherwise the machine reads both peers, or a core that holds the quorum refills it.
3. **A recovery fences earlier cores.** It stores a higher *promise* at a recovery quorum, whose machines then refuse lower ones.
4. **An epoch owns a block of 100,000 generation numbers,** and the release sequences from 1,000 times its first number. A recovery
   stores the epoch at its quorum before it commits anything. A core continues an epoch only while its checkpoints match their
   volatile watermarks.
5. **A command is confirmed once a write quorum stores its release.** A machine keeps each release that has a command which
   its newest one lacks.
6. **A fold is final once a write quorum stores it.** Until then it is *pending*: it is no branch tip, no tower runs it, no hub deletes
   its deltas, and no command or backup uses it.
7. **The set of hubs is part of the release.** A change first names both sets, and needs a write quorum of each.
8. **`exclude` gives up invariant 1 for the named hubs.** Their commands apply when they return. Until then, the other hubs hold
   the deltas that those hubs may have stored in a fold.

## Interfaces

| Module | Job |
| --- | --- |
| `generation/quorum.py` | `Records`, their merge, the quorum rules and the one call, `STORE_RECORDS`. No I/O |
| `generation/epochs.py` | The blocks of numbers. No I/O |
| `hub/generations/register.py` | A machine's durable `Records`, and whether they can be trusted |
| `core/quorum/client.py` | Calls the machines. `store_records` runs the two rounds |
| `core/quorum/writer.py` | Writes each release, refills machines, changes the set of hubs, and confirms commands |
| `core/quorum/finalizer.py` | Makes pending folds final, and starts their trials |
| `core/recovery/coordinator.py` | The phases of a recovery: survey, fence, merge, claim |

## Choices

**Records form a semilattice.** A read, a fence, a write and a refill are then one call, and their order does not matter.

**Blocks of numbers, not grants.** The prototype asked the quorum for each number. A rollback would then need a quorum, or a
reserve with its own renewal. With a block, only a recovery touches numbers. 2<sup>32</sup> numbers allow 42,000 recoveries.
Promises are separate from epochs so that failed attempts, as in a crash loop, use no numbers.

**Two rounds.** A machine can acknowledge, lose its disk and copy its peers before the second machine has stored the write. So the core asks
again, and counts only machines that have not restarted in between.

**The core calls the hubs, and only on events.** A write calls every machine twice. Between writes, the core calls only machines that are absent
or not current.

**Writes count rebooted machines; recoveries do not.** A rebooted machine may be an old image. If writes did not count it either, a fleet of
one hub with one machine down would confirm nothing after a reboot of a second. The price is that such an image can miss a fence.
That matters only if a second core, on other nodes, runs at the same time, and reaches neither machine that remembers the fence.

**Hubs never void a command.** A regular recovery could rewrite every subject, as Paxos does, and so void unconfirmed commands that only absent hubs have.
That needs a second rule for forced recoveries and backups. With one rule, the newest command wins wherever it comes from, so an unconfirmed rollback can
take effect late. The towers of that hub had already run it.

**Lost tips are read in the background.** Reading them within the recovery would be simpler, but each can have a 2 GB hub model at 5% of an uplink, and
no rollback could be committed meanwhile. The release names them in `read_back`, and hubs hold their older deltas until the core has them.

**A fold becomes a tip when it is final, not at its commit.** Otherwise a hub drops the final parent in favour of a child that a recovery then voids, and the parent is
no longer at a write quorum.

**`exclude` still draws a random epoch.** Two forced recoveries from one image have equal inputs, so only a clock or randomness can separate them. The draw has 25 million
values. Unlike the clock, it does not order them; the commands of the running core win instead.

**An exclusion is not stored.** The file that kept it across restarts needed 98 lines to tell which recovery it belonged to. The operator now repeats the command.

**`publish` is confirmed by its release, not its weights.** Only the hub machines of its first stage download an import before its verdict, and the operator still has the files.
That lost confirmed imports, and was [reversed](lost-imports-and-deltas.md).

## What failed

- **A running core fenced itself.** Near the end of its block it began a recovery with a new promise, lost the second of two hubs in between, and could then confirm nothing. A running core now
  keeps its promise unless it has seen a higher one.
- **Two restored images overwrote the intact third node.** The first rule waited for an absent core node only if hubs had a later epoch. Any newer release proves that one of the two disks is old.
- **Deleting the file `unpublished` lost a witness.** If the core and its only hub are destroyed together, everything that answers is empty, while towers run generation 1. A machine without a
  release now reports the highest number that its towers have seen. It is capped at 2<sup>31</sup>, and counts only while the core has no generation, because it is not signed.
- **Towers were not enough of a witness.** On real daemons, towers that reconnected after the `publish` met second contents of generations 1 and 2. The file is back as a hint that can only
  raise the number: without it, `publish` first moves a core that has no generation to a random epoch.
- **Empty hubs counted as a regular quorum.** After the loss of every hub, an image or a backup from before one reboot claimed the block from 100,001 again. Such a recovery now draws its epoch.
- **A forced recovery reused the epoch of an earlier regular attempt,** which no quorum had stored. Found by reading; an attempt now draws again when it becomes forced.
- **A quorum does not show that the core lost nothing.** An unconfirmed import can reach the towers of one hub. A restored core whose state equalled the quorum's then released its old number again, and
  a rebooted tower went back (simulation seed 346). The state now stays as it is only if every machine has answered; otherwise the core commits a rollback in the new epoch.
- **Only the hub of a delta kept its base.** With that hub and the core lost together, the tower offered the delta again, and no weights were left (seed 102). Every hub now keeps the bases of the last four lineages.
- **The lab did not route the core's calls to hubs,** so a recovery passed through a partition. They had been too rare to matter.
- **An exhaustive search** of one hub with the production rules (`tests/generation/test_quorum_rules.py`) finds a lost write with one round, and with rebooted machines as readers. With both rules it finds none in three faults.

## Cost

One site and stub hubs with the real register, over TLS on three shared CPUs; three `pause` commands each:

| Hubs | The core's CPU between writes | CPU for one write | Time until the confirmation |
| --- | --- | --- | --- |
| 3 | 0.006 cores | 0.01 to 0.03 s | 0.10 to 0.12 s |
| 60 | 0.008 cores | 0.17 to 0.18 s | 0.79 to 0.88 s |
| 200 | 0.022 cores | 0.38 to 0.68 s | 2.7 to 3.2 s |

The connections were open. Of the time, 3 ms for each machine are a deliberate delay, in which hubs poll the release before the write's handshakes load the core.
