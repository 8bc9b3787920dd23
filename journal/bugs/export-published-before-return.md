# Deltas expired if an export was published before its generation returned

Found by a model that tested the fix of [republished exports](hub-model-import-loses-deltas.md). The core lost generation 5, the operator published its export, and
a hub then returned it. It became no branch tip, and `delta show` said `expired` for 9 of 13 folded deltas.

**Cause.** The import had an empty ledger. The core and the hubs decided by patch bases alone that its folds contained generation 5.

**Fix.** A generation replaces a tip, or a hub's copy, only if it has inherited its ledger. An import or rollback with an empty ledger ends that ancestry.
The search for deltas that were folded twice still follows the weights.

**Cost.** Such an import adds a branch tip. Hub machines of release 0.4.1 or earlier still hide the returned generation once they store a fold of the import.

**Test.** `test_fold_into_an_import_with_an_empty_ledger_replaces_no_tip` in `tests/core/recovery/test_hub_model_imports.py`.
