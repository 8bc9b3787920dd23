# Models that mask classes with -inf never escalated

Found by a model that tested imported models. Every calibration row had an absent neighbour with the logit `-inf`, and the threshold
became 0.

**Cause.** Calibration dropped each row with an infinite logit, and a decision type without rows silently got the gate that
never escalates. The self-test of a pair, and the conversion of a single logit, made the same assumption.

**Fix.** A row counts if its head has a softmax. `publish` refuses calibration rows of which the models answer fewer than 400.

**Cost.** None.

**Test.** `test_masked_logits_are_calibrated_like_any_other` and `test_calibration_needs_enough_rows_with_an_answer` in
`tests/model/onnx/test_probe.py`.
