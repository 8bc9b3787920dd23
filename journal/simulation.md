# What the deterministic simulation runs

## Problem

The promises that matter most fail only when several faults coincide, and a lab run applies a few dozen faults in five
minutes. The simulation had to run production code, replay exactly, and be able to fail.

## Options

| Option | Outcome |
| --- | --- |
| Drive only the sans-IO classes from a hand-written scheduler | Not built. The order of fsyncs and replies lives in the coroutines around those classes, and would have been a second, untested copy. |
| Run the coroutines on a virtual asyncio loop | **Chosen.** About 2 CPU-seconds a seed. The profile is flat: the loop's own dispatch is the largest entry, at 6%. |
| Run etcd's Raft as well | Not possible in one Python thread. The store is a model, and the lab tests the real one. |

Three sources of nondeterminism had to go. `TaskGroup` cancels its tasks in set order, which follows memory addresses, so
virtual tasks hash by creation order. The trainer paces itself by CPU time, so the simulation calls the training step
directly. The decision service read the system clock, and now takes its clock as an argument.

Two days at 1 s polls would cost about 40 minutes a seed. Polls are stretched to 60 s in those seeds, and one seed in 100 is long.

## Can it fail?

| Mutation | Seeds that catch it |
| --- | --- |
| No deduplication | 2 of 2 |
| No fsync of the second copy | 4 of 4 |
| No generation pin | 4 of 4 |
| No catch-up after a hub machine restarts | 7 of 60 |

The last needs four faults in order: one machine misses a delta, a second loses its disk, the third stops, and the tower
repeats the delta after it has become stale. Independent faults would rarely line up so, and one fault kind therefore
applies the whole sequence. The rate without that kind was not measured.

## What it found

The first 2,300 seeds had three failures.

- Two: a corrupt delta file that no peer could replace stayed on a hub's disk.
- One was the simulation's own: it stopped when the hubs had drained, before the core had archived the last receipt.

It missed two faults that `delta-replication.md` describes. One needs the loss of a single-site core's disk, which it never
applies. The other refused deltas needlessly, which breaks none of the promises that it checks.

## Seed 9699

It was the only failure among 10,000 seeds at `74a9140`. A hub held deltas of seven lineages when the faults ended. The core folds
one replaced lineage per period, and the run waited a fixed five periods, so it ended while the core was still folding. No delta
was lost. Folding them all at once would make the towers' current deltas stale, so the product is unchanged. The run now waits one
period per pending lineage. The seed then folds all 275 deltas; the other seeds were not repeated, because the wait only grew.

## Seeds 4807 and 1719

They were the failures among 10,000 seeds at `5a21281`. The first had a delta in two consecutive generations. A single-site core had committed three
generations while every hub machine was off, and then returned with an old disk and watermark. Nothing could show the loss, so it issued the
first of those numbers again and folded the delta there, as [documented](../docs/guarantees.md#limits). The run ended before the second number was
replaced, and the checker joined it to the new chain. It now ignores a number that the core has yet to issue, unless a node has served it.
In seed 1719, a lost rollback that no hub saw was compared in the same way with a new generation of the number that it restored.

## Faults of whole sites

After 10,000 seeds had passed, scripted tests still lost commands and reused numbers. The simulation restored no image with its watermark,
had at most two hubs, destroyed no site, and never asked whether a command was still in force. These were added before the core was
redesigned, so that the redesign could be judged by a simulation that fails without it.

Release 0.4.3 failed 27 of 125 extended seeds, with the limit for convergence shortened to 7 minutes. One more failed only with that limit. A seed can be in several rows.

| Violation | Seeds | Fault |
| --- | --- | --- |
| A number was issued twice. In two, the core never accepted a command again | 3 | Core images |
| The core showed a state without a confirmed command | 8 | Core images |
| An acknowledged delta was in no generation, and no site was destroyed | 5 | Core images |
| The same, after a site was destroyed | 16 | Destroyed site |
| A folded delta was refused as stale | 3 | Destroyed site |

47 seeds restored images, and 45 destroyed a site.

### Checking commands

| Option | Outcome |
| --- | --- |
| Compare the final state with the last command | Not enough: a later command hides an earlier loss. Kept only for commands from before an `exclude` |
| Order the commands by the core's log | It trusts the system, and a process can end between a commit and its log line |
| Linearizability, where a failed command may take effect at any time | One failed `resume` would excuse every lost `pause` |
| The same, but a failed command ends when the last handler of its requests has ended | **Chosen.** The virtual network knows that time |

The first version took the released lineage from the last proposal with that number. A losing proposal can come last, which gave one false report.
The operator now asks the core.

### What it found in the redesign

About 2% of the first 530 seeds failed.

| Cause | Change |
| --- | --- |
| The core read a rollback back forever. Only its manifest, which was not committed, showed that a tip contained it | It counts as redundant |
| A recovery declared that its jump hid no generation, although an absent hub had served some. Hubs then disagreed on the age of a delta | It declares that only if it has read every hub. Excluding only forced recoveries, the first fix, left 3% of seeds failing |
| One unreadable register and a rebooted peer blocked a recovery, and nothing named the file | The condition `records_unreadable` |
| A second site was destroyed before the first one's registers were refilled, or before the core had read its generations back, or together with the core while a removed hub was still in its set | Beyond the fault model. The runbook names `register_refilled` |
| After a read error of an acknowledgement, a tower counted its delta as undecided, and discarded it from a full outbox | It keeps the delta |
| A tower offered a destroyed site's delta after the retention period, which is 4 generations in half of the seeds | A stated limit |
| A recovery dropped a final branch tip whose deltas were all below the ledger's horizon, because the ledger seemed to contain them | An ID below the horizon counts as missing |
| After an excluded hub had returned higher generations, heights made fresh deltas stale | Admission counts manifests |
| An operator's rollback to the released generation was undone by that generation's open trial | The checker was wrong: the trial is meant to continue |
| A rebuilt hub refused a folded delta, because a core that was still reading folds back said that it lacked it | The core says that it cannot tell |
| After two exclusions, the second forced epoch was below the first | A stated limit of `exclude`. The checker exempts only that order |
| A second loss of the core, 0.1 s after a recovery, undid a downloaded import. The registers named only a generation whose manifest no hub had | Each answer also names the generation that the machine serves |
| Two lost commits that no hub had learned made a fresh delta look stale | The checker counted the parent of any manifest. It now follows only those that hubs learned |
| A restored tower offers a rebuilt hub a folded delta forever, if only the archive has its lineage | Open, with an expected failure. Nothing is lost |
| A confirmed import was lost with the core before the hubs had downloaded it | The checker demanded more than `publish` promises. It now waits for the download |
| The only hub of the core's set was removed before its successor had joined | `push` refuses that, and so does the simulated operator |
| An import reached one hub, and then that hub and the core were lost. Its deltas had no weights left | A stated limit |

Replays also stopped matching. Manifests had gained a part of the operator's random request ID, and their hashes order the transfers of blobs.

### Mutations

Six of the ten new mutations were caught by none of 8 seeds when their one kind of fault ran at the usual rate. The faults overlapped, so that hardly a
command was confirmed. One fault at a time, with every optional step, catches each in 1 to 5 of 6 seeds. Ignoring the claimed epoch was never caught: it needs
a second loss within the 0.1 s between a claim and the first release. It was replaced by a recovery that skips no numbers.
The fence and the second round of a write need two cores or a rare order, so each has a scripted fault. Each of 3 seeds catches them, and passes without the mutation.
An unconfirmed revocation is caught in 1 of 3 seeds, and one that a recovery does not merge in 3 of 3.

### Cost

A seed takes about 6 CPU-seconds, against 4 with at most two hubs. The profile is still flat: the loop takes about 20%, and the checkers 4%.
A cache of decoded model specs gained 5%, and a higher threshold of the garbage collector 2%. Neither was kept.

### Runs

| Commit | Seeds | Failed |
| --- | --- | --- |
| `ec134d4c` | 1,008, one of them long | 389 and 9067, which the fault model and the checker caused, and 693, the archived lineage above |
| `def3f36f` | 458 short ones | 10059 and 12037, both open |

In 12037, a destroyed hub was discarded while a new one was joining. The new one cannot be refilled without a write quorum, so the core needs `exclude`. The
simulated operator ran `resume` before the condition had appeared. In 10059, a hub refused a delta that was never acknowledged. The only fold that
can contain it was void, and the checker seems to count that fold.

At `def3f36f`, 42 seeds had `excused_no_copy`, 2 `excused_no_lineage`, 2 `excused_unordered` and none `excused_late_offer`. A seed took 9.5 CPU-seconds on a
busy machine, with standby hubs.
