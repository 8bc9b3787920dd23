# An import of a hub model cost deltas and backups after a core loss

Found by two models that tested the core's recovery on daemons. The operator had published the served tower model with a new hub model.

- After one more import and a loss of the core's disks, no retained generation contained any of 44 acknowledged deltas.
- `restore` left out every learned generation of an older backup, and claimed that their deltas had been folded again.

**Cause.** Such an import inherits the ledger of the generation that it repeats, but three rules assumed that an import has no deltas.

| Rule | Mistake | Now |
| --- | --- | --- |
| A hub does not offer a generation that a stored one contains | It did not offer the import either, so the core got neither | An import hides no generation |
| An import is never a branch tip | The core called a returned import known, and hubs deleted it | It is a tip if it has deltas and no tip has them |
| An import ends the search for a tip's ancestors | The backup's generations, which were older than the listed manifests, looked like another branch | Only an import without deltas that precedes all listed folds ends it |

The last condition also covers an import of an older tower model, which has an empty ledger and equals an ancestor of the tip.

A third model published an older export again. Only the last four generations were searched for its tower model, so the import got an empty ledger. Its
first fold replaced the tip, and `delta show` later said `expired`. The importer now searches all retained generations, which include the tips.

**Cost.** A hub can keep the repeated generation beside the import; they share the tower model. Hub machines of release 0.4.1 or earlier still hide the tip.

**Test.** `tests/core/recovery/test_hub_model_imports.py`.
