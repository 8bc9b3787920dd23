# A recovery released another model in place of a lost rollback target

Found by a model that tested the core. The target was an import without a learned successor.

**Cause.** The recovery recognizes an operator's rollback by its new lineage, and this one continued the old lineage.

**Fix.** [Every such rollback starts one](rolled-back-hub-model-returns.md).

**Cost.** None.

**Test.** `tests/core/release/test_operator_calls.py` checks the lineages, and
`test_rolled_back_content_is_not_released_again` the recovery.
