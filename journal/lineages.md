# Folding the deltas of replaced weights

## Problem

A delta that was acknowledged before an import was listed as `superseded`, and only its sample was used. Pausing, collecting four
acknowledgements, publishing, resuming and rolling back lost all four updates. The checker counted them as folded, so a build that
superseded everything passed.

## Options

None differs in speed, so none was timed.

| Option | Result |
| --- | --- |
| Let an import wait until all hubs have drained | A hub that is cut off for days blocks every import |
| Refuse the deltas afterwards | An acknowledgement is final |
| Keep them at the hub until the lineage returns | They may never be folded, and they fill the hub's limit for each tower |
| Store side results in the receipt of a served generation | No number for `rollback --to` or `export`, and a second kind of stored model |
| **Commit a generation of the old lineage, and withhold it** | Chosen. Receipts, retention, the archive and the checker apply unchanged |

Each extra generation ages the towers' deltas by one, and the limit is three. So a period's folds of replaced lineages
[count as one generation](bugs/one-replaced-lineage-per-period.md), and the rollback after them is omitted when the served lineage's round follows in the same period.

## Retention

The weights must outlive the longest outage, and keeping every import costs 2 GB each for ever. A fixed count would bring the loss back.
Each hub machine instead reports the oldest head at which it received a delta that is still unfolded. Any two machines of a hub hold all
of its acknowledged deltas, so the second-highest of the three values bounds the hub, and one dead machine retains nothing.

A core that has lost all disks may lack the weights. Such deltas need a final outcome, or their hubs would stop admitting, so the
receipt lists them as lost. The checker counts that as a violation.

## Rollbacks

After false labels, an operator pauses, rolls back and resumes, while hubs still hold deltas that were trained on those labels. Folding
them into the restored weights brought the fault back. An operator's rollback to older weights now starts a lineage, so the same
mechanism folds them into the abandoned weights. An automatic rollback does not: its pending deltas were mostly trained on the healthy
generation, and each new lineage would cost two more generation numbers in a series of rejected rounds.
