# A mask in or before the last layer was lost

Found by a model that tested imported models. With normalized sigmoids and action costs, 83 of 1,000 decisions chose a masked class if the mask was the bias input
of a `Gemm`, as `torch.addmm` writes it, or preceded a calibrating layer. Behind `Exp(LogSoftmax(z))`, 65 did.

**Cause.** The search for a mask ended at the first layer before the activation, and did not pass `Exp` or `LpNormalization`.

**Fix.** It follows every term of the logits, and continues through layers up to the next nonlinear node. The copy of the last nodes includes those two operators.

**Limit.** A mask before a hidden activation is still unknown unless the file ends in its logits, softmax or sigmoid.

**Test.** `BINARY_OUTPUTS` in `tests/model/test_served_actions.py`.
