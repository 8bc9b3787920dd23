# A logit mask of -1e9 disabled verification

Found by a model that tested imported models. A batch-dependent model with such a mask was accepted.

**Cause.** The tolerance grew with the largest absolute logit, to 10,000 for a probability.

**Fix.** It grows only with the highest logit, whose rounding does affect the probabilities.

**Cost.** None.

**Test.** `test_masked_class_does_not_hide_a_dependence_on_the_batch` in `tests/model/onnx/test_probe.py`.
