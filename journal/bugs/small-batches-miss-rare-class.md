# With a small `batch_rows`, an imported model did not learn a rare class

Found by a model that tested [the limit on the learning rate](unscaled-model-rounds-rejected.md), which caused it. It was never released.
With `batch_rows = 1`, the log loss stayed at 0.135 after a class grew from 1.8% to 4.4% of the rows. Release 0.4.2 reached 0.115.

**Cause.** The rate was divided by the squared gradient of the same batch, so a batch with the rare class got a smaller step than one without.

**Fix.** A layer averages that second moment over about 64 examples. Batches of the default size are unaffected. The same model now reaches 0.114.

**Cost.** A deep model on unscaled features with `batch_rows = 1` had 6 of 12 rounds rejected, against 8 before this fix and 1 in release 0.4.2.
It reached the same loss. With 4 or 8 rows, no round was rejected.

**Test.** `tests/model/onnx/test_small_batches.py`.
