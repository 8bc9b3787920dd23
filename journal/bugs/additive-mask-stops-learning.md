# A constant logit mask stopped learning

Found by a model that tested imported models. A tower model that added `[0, 0, -1e9]` to its logits stayed at 48% accuracy for eight
learned generations.

**Cause.** The mask looks like a bias, so it is trainable. Weight decay changed it by 100,000, and the clipping and the
encoding of the delta then removed the real update of about 0.04.

**Fix.** Parameters above 256 in magnitude do not decay, which also covers models that are already published. A tensor with
`-inf` is not trainable by default.

**Cost.** One more pass over the parameters in each training period.

**Test.** `test_additive_mask_does_not_drown_the_update` in `tests/model/onnx/test_sensitivity.py`.
