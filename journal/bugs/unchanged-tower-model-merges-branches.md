# Folds that left the tower model unchanged were taken for each other

Found by a model that tested the core on daemons, with a decision tree whose updates rounded to zero. The generations differed only in their hub models and gates.

- `restore` omitted seven generations of a backup as "folded again".
- After a rollback, the next fold replaced the tip of the abandoned branch. After a core loss, no retained generation contained its deltas.

**Cause.** Ancestry, second folds and the served tips were all derived from the tower model alone.

**Fix.** A generation now inherits along links: a fold from the generation of its lineage that has both of its base models, and a copy from those with its ledger.
This also covers [empty ledgers](empty-ledger-replaces-tip.md). An unchanged tower model is no evidence of a second fold. The branch limit
compares ledgers too, so a tip with the served tower model can be archived.

**Cost.** Such fleets now collect branch tips like any other. A delta whose zero update really was folded twice can stay in two retained generations.

**Open.** A rejected round that changed neither model passes for the parent of the next fold, which replaces it as a tip. Its weights are kept, but no tip's
ledger lists its deltas. This was shown only with a forced rejection. A fix counted only the newest generation with both base models as the parent.
A model that tested it found that withheld rounds then collected as tips until learning stopped: their manifests look the same, but the next fold builds on them.
That fix was undone.

**Not covered.** Hub machines of release 0.4.2 or earlier still omit an abandoned tip with an equal tower model from their offers.

**Test.** `tests/core/recovery/test_unchanged_tower_model.py`.
