# Imports and deltas that the quorum still lost

## Problem

With the hubs' quorum in place, four expected failures and five simulation seeds still lost a confirmed import, or lost or repeated a delta.
The simulation excused three more kinds of loss. The options below were reasoned, not measured, unless they have a figure.

## `publish` returned before any hub had the models

| Option | Outcome |
| --- | --- |
| Wait until the `canary` stage has spread the import | Two downloads and a trial in a row, and no end in a fleet without traffic |
| Add the import to the required generations | Hubs would delete no delta during a 2 GB download |
| **Every hub downloads an import during the `hubs` stage, without loading it** | Chosen. A rejected import now costs each uplink its size; an accepted one was downloaded anyway |

A fixed timeout is either too short for 2 GB or too long for a full disk, so the command fails after 5 minutes in which no hub's download changes.
The first form awaited all generations in one loop. A rollback's confirmation could then wait up to 5 s behind the import, so the released generation has its own loop.

## A hub acknowledged deltas on weights that only it and the core held

| Option | Outcome |
| --- | --- |
| Towers run an import or a rollback only once a quorum stores it | A rollback must reach whichever hubs are connected |
| The core tells each machine in its answer to the inventory | A machine that restarts without the core would acknowledge nothing |
| **The release lists the lineages that a write quorum stores, and hubs acknowledge only those** | Chosen. It costs one small commit for each import and operator's rollback |

The list also replaced the hubs' guess of which bases to keep. That guess would have kept the rejected imports, which every hub now downloads.
A rebuilt hub used to ask for the generation with the lineage's number, although the core may hold only a later copy. The core now names one, and takes it from its archive if no hub has any.

## A rebuilt hub's horizon passed deltas that an absent tower retained

"Below the horizon" means "folded" only if the hub's table has seen every acknowledgement.

| Option | Outcome |
| --- | --- |
| A new part of the ledger for each rebuild | Three machines without a leader must agree on its name before they acknowledge. A tower with two images could also get two acknowledgements, one under each name, and so two folds |
| A horizon for each tower | A new format of every ledger |
| Always wait for every tower | One dead tower would stop the expiry of its hub for good |
| **Wait for the towers only after every machine has lost its watermark** | Chosen |

The first rule looked for an empty table, and so missed three old disks. A power loss of the whole hub looks the same, so it also starts a wait. So does a new hub.
The wait ends once each tower has reported, and costs only space: 37 bytes of ledger for each boot of a tower.
At first, a machine that replaced an unreadable table from its peers began with no wait, and ended theirs too (seed 50134 at `1f9458b0`).

## The seeds, at `4f8e87c3`

| Seed | Cause | Change |
| --- | --- | --- |
| 30245 | Two of five hubs stored a pending fold. A recovery voided it and folded its delta again. A later forced recovery read the void fold back, and then its refold | A fold that no release lists as a tip is read only after every hub has made its offers, newest first. One whose receipt overlaps the ledger is void |
| 20543 | One of two hubs was removed while it alone stored a final fold. The core was lost before the other had downloaded it | A push first asks the core to store every generation at a write quorum of the remaining hubs |
| 30112 | The only hub was destroyed, and the running core voided its own pending fold, which was the last copy of an acknowledged delta | A core that has lost nothing keeps its pending folds |
| 40268, 10059 | The same, for a delta that no tower had seen acknowledged. The rebuilt hub refused it, and the checker counted the void fold | The change above avoids both. The checker was wrong too, because the core can also be lost |
| 20191 | A recovery missed a forced epoch. The run ended at that violation, before the delta was due | None here |

Evicting a void fold once its refold appears would not work: by then it is final, and hubs have deleted its other deltas.

## A rebuilt hub refused a delta that another hub then folded

Seed 60455 at `4338b2d4`: a hub acknowledged a delta and was destroyed. The tower moved, resubmitted the delta to another hub, moved back,
and lost the acknowledgement's file. The delta then looked new to the rebuilt hub. The core had not received it yet, so the hub refused it as `stale`,
3 s before the other hub submitted it. The `rehomed` rule missed this, because the tower was at the delta's first hub again.

| Option | Outcome |
| --- | --- |
| The tower stores its `rehome_count` with each delta | A restored tower repeats its old count, and the hub would still report a refusal to the core |
| Ask every other hub before a refusal | One absent hub would block the refusals |
| **A hub that may have lost the delta answers `expired`, without a vote, if the tower has moved at least twice** | Chosen. Some stale deltas of such a tower are counted as discarded instead of refused |

The rule reads the hub's own settings, so it misses the case in which the rebuilt hub has learned neither move.

## A rebuilt hub refused a delta that the core had forgotten

In seed 599, a tower with an old disk offered a delta without its acknowledgement, 11 hours after its fold. Its hub had been rebuilt 26 s earlier, and had not sent the
inventory whose answer carries the horizon. The hub asked the core before it refused, but the ledger had forgotten the ID, so the tower got `stale` for a folded delta.

A ledger's silence proves nothing below its horizon. The same lookup now returns the hub's own horizon, and the answer below it is `expired`. Waiting for the first
inventory instead would leave a gap for a hub with old images, and would delay refusals that need no core.

## A rebuilt hub accepted a delta that it had refused

In seed 3241, a hub refused a delta as `replaced`, and was destroyed. A power loss undid the tower's deletion of the file. The import had meanwhile been rolled back,
so the rebuilt hub found the base admissible, and the core folded a refused delta.

| Option | Outcome |
| --- | --- |
| The tower syncs the deletion | Not built. It does not cover a tower with an old disk |
| The core stores refusals | Not built. This hub was cut off from the core |
| **An offer that may be a repetition is judged by every head since its base** | Chosen. Manifests do not tell whether an import passed its canary, so a rejected one also refuses such an offer |

A refusal as `outlier` depends on the hub's own history, and remains final only while the hub or the tower keeps its disk.

## What the checker excuses

| Case | Now | Reason |
| --- | --- | --- |
| A late offer, a lost lineage, an import before its download | Violations | Fixed above |
| A refusal as `stale` that counts a lost generation which the hub had learned (seed 60146 at `4338b2d4`) | No violation | The checker already called the admission of that delta a violation, so no answer could pass. Only a head that a hub has learned counts |
| A refused delta in a void fold | No violation, if the fold was never final, no tower ran it and it cannot be restored | No model that anyone can use contains the delta |
| `excused_no_copy` | Only if a fault has changed the delta's own files on its tower. Before, any damage to that tower was enough | The hub's copies and the tower's were gone at one time. If only the acknowledgement is gone, the rebuilt hub sees what a stale delta would send |
| A rollback during an enforced trial | Only a rollback to the released generation. Before, any | It keeps the models in trial, so their rejection loses no command |
| Commands before the `exclude` of a hub that is then lost | Only if every hub that stored the command at its confirmation is lost. Before, all of them | With the core lost too, the excluded hubs can be the whole write quorum |
| `excused_unordered` | Unchanged | Two recoveries that share no hub have no common input that could order them |

A tower also logged `delta_acknowledged` while its full disk refused the acknowledgement. A restart lost that, exactly like a response that never arrived, so the event now follows the write.
