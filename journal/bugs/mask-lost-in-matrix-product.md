# A mask was lost in a mean that a matrix product computes

Suspected by a model that tested imported models. If a graph weighted masked sigmoids with `MatMul` or `Gemm`, and the schema declared the output as probabilities,
the masked class got the probability 0.000001 instead of 0, so action costs could choose it.

**Cause.** The [copy of the last nodes](sigmoid-hides-mask.md) that finds masks ended at every layer.

**Fix.** It passes a product whose operands are all probabilities or constants. It still ends at any other, such as that of attention weights and values.

**Cost.** A stored import gains its masks only when its files are published again.

**Test.** `test_mask_passes_a_matrix_product_of_probabilities` in `tests/model/test_served_actions.py`.
