# Training imported ONNX models

## Problem

An imported model must keep learning on a tower that has no training framework, and ONNX Runtime computes no gradients.

## Options

| Option | Why not, or why |
| --- | --- |
| Require the head to produce the logits directly | Exporters append `Split`, `Softmax`, or for a binary scikit-learn MLP `Sigmoid`, `Sub` and `Concat`. Each would need its own rule. |
| Implement a backward pass for each operator | A second framework to maintain. |
| **Cut the graph at the head and differentiate the rest numerically** | Works through any operators. It costs one run of the small remainder per head column and batch. |
| Rewrite scikit-learn's `LinearClassifier` into `MatMul` | Covers one estimator. Trees have no tensors at all. |
| **Add a zero linear adapter from the features to the logits** | Equivalent to training a multinomial logistic regression, and gives trees something to learn. It is the default. |

Anything deeper uses a plug-in, which the fleet file names. Carrying code in a generation was rejected, because the
signing key would then execute programs on every tower.

Tests compare each trainer's step with a numerical gradient of the served model's loss: the built-in MLP, the adapter,
scikit-learn and PyTorch heads, and the PyTorch plug-in.

## One learning rate for unknown inputs

A pipeline with its own scaler hands the adapter raw features such as -100 dBm, on which a rate of 0.05 diverges. The
first remedy divided the rate by the inputs' mean squared norm above 256. By calculation that is still three times too
large when all rows point the same way, and it needlessly slows wide, whitened layers. The rate is now limited to 4
divided by the Frobenius norm of the batch's Gram matrix, which bounds the curvature. On a synthetic task it left the
32-wide model unchanged and cost the 256-wide model 0.011 in log loss after 2,000 steps. That bound ignores the later
layers, so imported models have [a second limit](bugs/unscaled-model-rounds-rejected.md).
