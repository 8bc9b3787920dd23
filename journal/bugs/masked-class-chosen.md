# A masked class was chosen

Found by models that tested imported models and the tower. With action costs, 58 of 1,000 decisions handed over to a barred
neighbour, and so did half of an overloaded tower's.

**Cause.** The gate took the cheapest of all actions. The import turned a probability of 0 into 0.000001. The fallback model was
tested on the first 4,096 rows, and the core could not tell a refused one from a missing one.

**Fix.** The gate excludes a class of probability 0, and the blend keeps both models' masks. The import reads the input of a final
softmax, and keeps the zeros of a final product. A mask that varies between any rows sets `Gate.has_masked_classes`, which the
lineage inherits. Treating every 0 as a mask was rejected: a forest's unanimous votes could never be softened or learned from. A
gap that grows with an outlying value does not count, or one broken sensor would remove the fallback model for good.

**Cost.** A masking model has no fallback model, so its shed rows get errors.
A mask that no row has shown is unknown to the distillation.

**Test.** The tests of masks in `tests/model/test_served_actions.py`.
