# What the hubs' quorum still got wrong

## Problem

With [the quorum](hub-quorum.md) built, seven simulation seeds failed at `4f8e87c3`, three expected failures showed wrong answers, and two running
cores fenced each other forever.

| Seeds | Cause | At fault |
| --- | --- | --- |
| 30283, 40094, 40401 | A forced recovery read a release from a hub that lacked its weights, and released earlier ones under that release's command. The excluded hub then returned no *newer* command | The product |
| 12037 | An empty hub joined while another was lost. That took the write quorum away, and only a write could refill the new hub | The product |
| 40244 | Two of three hubs were gone, so the core needed `exclude`. The condition is delayed, and the operator's last `resume` came first | The simulation |
| 30273 | Calls from before the end of a partition took up to 14 s to fail, and that `resume` was not repeated | The simulation |
| 20191 | A regular recovery from the two formerly excluded hubs missed the forced epoch of the third | The checker |

In 20191, the two hubs and the core see what they see if the third hub was only absent. A recovery must then proceed without it. The
checker now awaits the return of that hub, but only while no write quorum with the excluded hubs has stored the forced epoch.

## Weights that a recovery cannot read

| Option | Outcome |
| --- | --- |
| Give the earlier models a lower command sequence, so that the returning hub has a newer command | The connected hubs hold that release too, so the core would recover forever. Each later recovery would also fall back again, and drop what was learned |
| Refuse polls of a hub whose release has a newer command | It would block rollbacks to that hub |
| The release lists the generations that could not be read | **Chosen.** Hubs keep and offer them, and the core releases one if its lineage differs |

Listing only the released generation was not enough: a later, unconfirmed import hides a confirmed one. So each release names the last four
released generations. The first version also gave a returned `publish --skip-canary` a new trial, which rejected it (30283).

## Numbers after `exclude`, and after a total loss

Two recoveries from one image that share no node have equal inputs, except for clocks and randomness.

| Option | Outcome |
| --- | --- |
| Order forced epochs by the clock, as 0.4.3 did | 32 bits allow about four numbers a second. Ordering two recoveries an hour apart leaves a random range of 14,000 instead of 25 million, and equal wrong clocks then repeat a number |
| Each hub owns a residue class of blocks | No collisions, but no order, and no stable class for a hub that is added or rebuilt |
| Forced epochs in the upper half of the current block | Regular ones are then above them. But a forced one is below each regular one that it misses, which is the common case |
| After `exclude`, a rebooted tower needs both of its hubs | With two hubs, no rebooted tower serves. And a regular recovery can miss a forced epoch too |
| A random first generation | Every new fleet would start at an eight-digit number |
| Towers are witnesses | **Chosen** |

Each poll names the tower's newest manifest by number and checksum. A hub that does not know it asks for the signed copy, and reports
it to the core, which recovers above it. Before, only a hub without a release reported a number, and an unsigned one, which had to be capped. A tower also
polls its standby, so it orders two recoveries that share no hub. If no connected node knows a number, nothing can exceed it;
[the guarantees](../docs/guarantees.md#limits) state the two cases that remain.

The random epoch and the file `unpublished` stay. Witnesses end a repetition, but only those two prevent one while no tower is connected.

## A late tower with a repeated number

Until it took the next release, such a tower got the answers of the new generation 1. Its deltas met the new weights even after that,
because a delta names only numbers, and an acknowledged one is exempt from staleness.

| Option | Outcome |
| --- | --- |
| The hub refuses a tower whose poll has another checksum | A restarted tower escalates before it has polled all three machines. It also misses the deltas that wait until the tower has the next release |
| A checksum in every escalation | Correct, but 5 bytes in each datagram |
| **A checksum until the worker has accepted it in this session** | Chosen. A rebuilt hub knows no earlier session. Other requests keep their bytes; one more changed two results under overload in virtual time |
| A delta names its base's content hash | A hub that takes an acknowledged delta again may know only a later generation of the lineage |
| **A delta names the fleet's token** | Chosen. The first import draws it, and every manifest already inherits it |

The hub defers an acknowledged delta with another token instead of refusing it, because a backup may have its lineage.

## Two cores

A running core must recover if a returning hub has the higher promise of a dead core, and must stop if that promise is a successor's.

| Evidence of a successor | Outcome |
| --- | --- |
| A recovery quorum has a higher promise | Wrong after the exclusion of the only hub, and after the core's own interrupted attempt |
| The promise lists the tokens that it has fenced | Wrong if both sites attempt one recovery, and the first commits |
| The other core has committed a release | The older core fences it again while it downloads |
| The promise names the newest committed epoch that its recovery has read | **Chosen.** It replaces the backoff between recoveries |

That first stopped a single core in a `chaos` run. One site was paused and the other rebooted, so two nodes began a recovery and fenced the hubs.
The third returned before their commit, two checkpoints proved the state current again, and the core met its own promise. A promise now names
the core's own epoch only once all three nodes have offered their checkpoints. Storing the promise on the core's disks would not do: the node that made it can lose its disk.
The new timing exposed an older race, which lost pinned weights: a node counted as having offered its checkpoint if it still reported the quorum of an earlier cluster.

An idle core calls no machine, so at first it kept confirming its old release to the hubs that polled it. A poll now carries the register's release
if that has a later epoch. If the successor has recovered twice unseen, the older core fences it once, and the successor stops instead.

## A fold beside its refold

Comparing receipts misses a refold that has left the retained generations. The core's ledger also lists archived branches, which a backup must be able to return.
`restore` therefore compares the ledgers of the branch tips, and leaves a generation out only if the manifests show that no tip extends it.

## Two restores around a move

In seed 60698, a tower used generation 8 after 12. It was restored from before its move, and called the one machine of its former hub that had
missed the move and lost the core. That machine forwarded the record to a peer, which no longer listed the tower. The peer confirmed the record,
and then deleted it. The tower so activated 9 to 12 unknown to its new hub, whose record of 8 bounded it after a second restore, from after the move.

| Option | Outcome |
| --- | --- |
| A machine confirms forwarded records only of its own towers and guests | **Chosen.** It suffices if the former home hub has recorded the move |
| A machine refuses an activation if the registry has a higher `rehome_count` | Not built. After an undone move, the tower would never activate again. A machine without the core does not know that count |
| The former hub registers such an activation with the core, as a standby does | Not built. A bound from the records of both new hubs would still miss it |

If only the former standby had recorded the move, two outdated machines of the former home hub still accepted the activation. The rule is now at the tower: **one whose
settings may be older than its last move activates nothing.** Records already gave such a tower no bound, so only its confirmed target and a kept watermark let it start.
The target now counts only if the same machine has read the tower's `rehome_count` from the core's settings since the tower started. The registry's own count would
block a tower forever after an undone move; the settings' count falls again. The watermark holds the count too. I first overlooked that second path, which needs the first restore
to keep the watermark. The cost is one registry read for a starting tower, and a tower that reboots during its move waits for the new settings.

That rule trusts the core's settings, which an old disk can lack. A random test then found a former hub that had become the standby, and so accepted the restored tower as a guest.
A machine now refuses an activation with a lower count than its own settings list. If the core and either former hub lack the move, that hub still accepted it; [the last section](#a-move-that-a-restored-core-has-forgotten) closes that.

At `4338b2d4`, the seed also reported a delta in no generation. That was a consequence: a run stops waiting at its first violation, and the final
check then ran 1 s before the fold. With the first violation suppressed, all 53 acknowledged deltas were folded.

## A rebuilt hub is not yet a copy

Seed 70877 lost an acknowledged delta. The only hub was destroyed after its fold was final, and the tower had released the delta. The rebuilt hub loaded the released
generation, and lost the core before it had copied the withheld branch with that fold. All core disks were then destroyed, so no copy existed anywhere.
The fault model had counted the site as repaired at its first loaded generation, and an operator had no better signal either. A machine now logs `generations_stored` when it holds every
generation that the release requires. With fewer than three hubs, the simulation destroys no core disk before that. The seed still loses the core twice afterwards, and passes.

## An empty hub confirmed an outdated set of hubs

In seed 4248, the fleet had grown from one hub to three. The first hub was destroyed, and the core booted from an image whose set had only that hub. The rebuilt hub's
three empty machines answered. Empty hubs count if no other can know more, but the rule looked only at the members of the set. The core so recovered without the other two,
which were in its fleet file and stored a confirmed rollback.

A set is known to be the newest only from a readable quorum of it. Without one, the survey now waits for every hub in the fleet file. The cost is an `exclude` if such a
recovery meets a hub that is listed but not installed. A core whose fleet file is as old as its set still cannot know of the other hubs (`tests/core/recovery/test_outdated_hub_set.py`).

## A restored hub is not yet a copy

Seed 81356 lost a confirmed rollback for 15 s. All machines of `hub-0` booted from images from before `hub-1` was added. They copied each other's old records, and logged
`register_refilled` and `generations_stored` within 20 ms, without the core. One second later the core booted from images of the same age, with `hub-1` cut off.
The core and `hub-0` then saw exactly what they see after a power loss of a fleet with one hub. The rollback returned with `hub-1`. A fold that only `hub-1` stored was never read back.

| Option | Outcome |
| --- | --- |
| Three rebooted machines count in a recovery only if every hub answers | Not built. It does not help here, where every known hub answered. After a regional power loss, one absent hub would also block the recovery |
| The core waits while a tower has a generation that it lacks | Not built. The tower may be cut off too, and after a total loss the wait would never end |
| **`generations_stored` needs a release that the core has confirmed since the machine's start** | Chosen. The event was false: it told an operator that a hub with old images could replace the core |

The guarantees tolerate one old disk in a hub, not three. The simulation adds this fault on the condition that the hub catches up before the core is lost, but took
`register_refilled` as the proof. It now waits for `generations_stored` from each restored machine. `tests/core/recovery/test_restored_hub.py` has the event and the limit.

## A move that a restored core has forgotten

The remaining case of two restores needs a node that knows that its settings are old. The registry cannot tell it, because a recovery loses the registry, and the new hub may be cut off.
So the release holds the settings version of the newest move, and a write quorum of hubs stores it before any tower receives that move.

| Who commits the version | Outcome |
| --- | --- |
| The push, before it sends the settings | After an interruption or without a quorum, the committed version exists nowhere, and no rebooted tower is confirmed until the next push |
| The push, afterwards, as for a revocation | Towers have moved by then, so an interrupted push leaves the gap open |
| The core, when it registers the first activation at the new hub | Too late: polls alone give the new hub a record that bounds the tower |
| **The hub that is about to pass the move to a tower** | Chosen. It already waits there for its second machine. An interrupted push finishes by itself, and revocations in the same push do not wait |

| Who compares it with its settings | Outcome |
| --- | --- |
| The core | After a restore of the core, no rebooted tower of any hub would serve until the next push |
| **Each hub machine** | Chosen. A machine with that version lists the moves of its own towers and guests, whatever the core's settings are. Only a hub that has missed the push too must wait |

A machine with older settings answers as if it had lost the core, so its towers still start from the records of both hubs. `revocations_version` could have served as the field,
but a hub would then also wait after a push without a move. The cost: a move needs a leading site and half of the hubs, or `--force`.

## A placement that repeats

A seeded test then ran real pushes against partitions and restores. One of its first 45 seeds, and two cases that were reasoned from the code, took a tower back without any forced move.

| Case | Cause |
| --- | --- |
| A starting tower receives a move to its standby | It kept the standby's stale records, and counted them as those of its home hub. It now discards all statuses when its placement changes |
| An image is taken during a move that the push reverts | The revert lowered `rehome_count`. The abandoned hub listed the tower with exactly the count of its record, so it never deleted that |
| The standby changes and changes back, and the first one misses both pushes | A change of the standby kept the count, so the first standby's record matched again |

| Option for the last two | Outcome |
| --- | --- |
| The home hub distrusts the standby's record after each change | Incomplete: a machine can skip a version |
| A former hub lists the tower with a count above all that were sent | It does not help if that hub becomes the standby |
| **A push raises the count for each change of hub or standby, a revert included, and never lowers it** | Chosen. It replaces the special count of former hubs. The push writes the counts to `fleet.toml` |

The cost: a change of the standby, which adding a hub causes too, now delays a tower's activations until it has the settings, and its next one needs the core.

A lower count had also told a tower that its trial may pass at the standby. The settings now name such towers. That fixed the pushes that exited with 2 while a tower's move to a lost
hub was open: each push began another trial that only the lost hub could pass. Earlier tests had missed that, because they made the standby the parent before the trial began.

The seeded test lets each trial pass. A tower that reverts its move by itself also lowers its count, and a former hub that had missed the push then accepted its activations.
An image from the trial took it back. Such a tower now activates nothing, as was already the case at a hub that has the push.

## A recovery without a generation dropped the pause

In seed 6520, a recovery could read no generation. It committed a state that was paused, with a release that had the pause's sequence but not its value, because only the
rollback of a recovery copied that. A later `restore` merged the releases, and so ended the confirmed pause. The rebuilt release now has the pause and the trusted rows from the start.

## Two open seeds

In seed 5907, the only hub acknowledged a delta and was destroyed, the tower's disk went back to before the acknowledgement, and a forced recovery voided the pending fold.
No node then knew of the acknowledgement, and the rebuilt hub refused the delta as stale. Another old disk later returned the acknowledgement, and the delta was folded.
`excused_no_copy` omits folded deltas, so the checker reports that refusal. This is probably the stated limit, but the checker is unchanged.

In seed 6694, a hub was destroyed and removed from the fleet file while the other was rebuilt and damaged. After the faults, the core still awaited the removed hub, and
confirmed no command. The [core was at fault](bugs/removed-hub-stays-in-quorum.md).
