# A fold into an import with an empty ledger still replaced the tip

Found by two models that read the [earlier fix](export-published-before-return.md), and reproduced in virtual time. An export was published while the core lacked its
generation, which then returned as a branch tip. In two cases, a later fold removed that tip, and no ledger of a tip listed its deltas any more.

| Case | Cause |
| --- | --- |
| 256 generations later | The import's manifest expired one commit before that of its first fold, so nothing showed its empty ledger |
| A rollback to the returned generation, then a fold in the import's lineage | The rollback was newer than the import and had its tower model, so it counted as an ancestor |

**Fix.** A generation counts as inherited only if listed manifests [link its ledger](unchanged-tower-model-merges-branches.md) to the descendant.
A missing manifest ends the ancestry.

**Cost.** Where manifests are missing, a generation that a hub or a backup returns can stay as an additional tip.

**Left as it is.** `model_fetch.py` repeats the encoding of the empty ledger, because hubs do not import the core. Signed manifests fix that hash, and the
tests below fail if the two differ.

**Test.** The three tests of an empty ledger in `tests/core/recovery/test_hub_model_imports.py`.
