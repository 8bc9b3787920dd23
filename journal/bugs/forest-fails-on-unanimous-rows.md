# A forest failed on the rows on which all trees agree

Found by a model that tested imported models. With 250 trees, 17 of 1,000 valid rows got an error.

**Cause.** The float32 sum of the leaves exceeded 1, so the other class had probability -1.3e-6, whose logarithm is NaN.

**Fix.** The importer clamps probabilities at 0 before the logarithm.

**Cost.** One node. A model that is already published must be published again.

**Test.** `test_probability_that_rounding_makes_negative_is_answered` in `tests/model/onnx/test_probe.py`.
