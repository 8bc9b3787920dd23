# A destroyed hub's delta outlived the weights of its lineage

## Problem

A tower keeps an acknowledged delta until its fold is final, but the fold needs a generation of the delta's lineage. The core kept those of nine lineages,
and a hub those of four, if it already had them. Four simulation seeds left a delta on its tower for good:

| Seed | History |
| --- | --- |
| 2048 and 73451 with `--rollouts`, at `427eeca2` | No archive. The only hub was destroyed several times, and more than eight imports and rollbacks followed |
| 199 with `--rollouts`, at `d347f9ed` | The core got its archive only after the lineage had expired |
| 19 at `d347f9ed` | An absent and a rebuilt hub never downloaded a replaced lineage. Its last holder and the core were then lost |

The first reaction was to widen the stated limit. That fixed nothing.

## Options

They were reasoned, not measured.

| Option | Outcome |
| --- | --- |
| Larger counts | The same loss, later |
| Every core has an archive, by default beside its data directory | The first plan, because it deletes the wait at the branch limit. But such an archive is lost with the core's disk, so seed 19 stays. Branches that every hub stores today would move to that one disk, which would also grow without a bound |
| Keep a lineage while a tower may hold a delta of it | One dead tower would keep every later lineage on every hub. A fleet of 9,000 always has one |
| The tower supplies the weights | A generation also needs the hub model, which no tower has |
| Let `stored_lineages` grow, and have hubs fetch and the core read back one generation of each | A second retention rule beside the tips. A hub's newest generation of a lineage can be a void fold, and `generations_stored`, `retire-hub` and the read-back would each have to wait for it too |
| **Each served lineage has a branch tip** | Chosen. The weights that a delta needs are then exactly as durable as the weights that contain one. No hub message or stored format changes, and the hubs' rule for four lineages is deleted |

## The rules

1. The commit that releases a generation, to the canary or to all towers, makes it a tip if its lineage has none. An import that fails before any tower runs it gets no tip.
2. Only a generation of the same lineage replaces a tip. Before, the first fold after a rollback or an import of a hub model replaced the former lineage's only tip.
3. A recovery reads back a listed tip whose lineage has none, even if the core has all its deltas.
4. Hubs acknowledge a lineage's deltas only once a write quorum stores a release with that tip. The release of the `hubs` stage names the import, but lists no tip of it.

`reserve_branch` had to follow rule 2. Otherwise the former lineage's tip, which is an ancestor of every round, would have exempted all rejected rounds from the limit.

## Found on the way

- Beyond the branch limit, the leading site read only the generation with the lineage's number, and only from its own archive. An archive that is added at the limit
  has the tip but not that generation, and a site that was down has neither. The leader now takes the lineage's first generation that either archive has.
- When the last generation of an unvalidated import left the core, the core ended its validation and forgot its suspicion. A backup or an archive then returned it as healthy.
  The test for that case had passed only because its 64 imports left no tips, so nothing was archived. The validation now becomes inactive, and the suspicion stays.
- Seed 200003 with `--rollouts`, at `d08b71f2`, folded a delta twice. Its tip had left for the archive, so only the core's ledger listed it. The core lost its disk while a hub held
  the delta again. This was possible before, and the additional tips made it likely at a limit of one branch. The leader now marks a leaving tip in its archive, and
  the read-back ends by merging the marked tips' ledgers from both sites. If the archive is lost too, so is the first fold. Storing that ledger on the hubs would need no archive,
  but a new field of the release, and a download and a retention rule on every hub. The read-back first waited for an unreadable archive only at the branch limit, and so missed one
  if the limit had been raised since. The commit that removes a tip now sets `Release.has_archived_tips`, which decides that wait. Tips that 0.4.3 archived have no mark.

## Cost

A lineage that lasted one period nearly always had a fold, and so a tip. The additional tips are those of lineages without a fold, of rollbacks to a tip and of
imports that keep the tower model. They count toward `retained_branches`, for which `plan` already sizes the disks.
Without an archive, each import or rollback beyond the limit now adds a generation to every hub, and `branch_limit` reports that. Before, the new lineage's first round was held instead.
