# The nodes for masks kept a model off the GPU

Found by a model that tested imported models. `publish --hub-device gpu` refused a wide-and-deep model with normalized sigmoids, and named `Shrink`, which the file lacked.

**Cause.** The import adds `Shrink` nodes to [find masks](sigmoid-hides-mask.md), also for any sum of two layers, and GPU hubs had no such operator.

**Fix.** They have it now. A sum of layers gets no such nodes, so it also stays eligible for LiteRT.

**Test.** `test_operator_agrees_with_onnx_runtime` in `tests/model/gpu/test_runtime.py`, and `test_model_that_cannot_mask_gets_no_nodes_for_masks`.
