# A rolled-back hub model returned with the next learned generation

Found by two models, which tested the core and the deltas. It took only two imports, a pending delta and `rollback
--to`.

**Cause.** A lineage named only the tower model. An import of another hub model stayed in it, the pending delta was
folded into that pair, and the rollback continued from that withheld fold.

**Fix.** Every import and every operator's rollback starts a lineage. An automatic rollback compares both models before
it builds on withheld rounds.

**Cost.** Deltas that are pending at an import of only a hub model go to an unserved branch, and towers discard the
outcomes of that period. After `rollback`, learning no longer includes the withheld folds of the restored lineage;
`rollback --to` such a fold does.

**Test.** `tests/core/release/test_rollback_ancestry.py`:
`test_rolled_back_hub_model_does_not_return_with_the_next_round`.
