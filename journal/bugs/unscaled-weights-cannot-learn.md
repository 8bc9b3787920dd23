# Deltas destroyed weights that read unscaled features

Found by a model that tested imported models. A pipeline of a whitening PCA and an MLP, with data rates in bit/s among its
features, fell from 93% to 59% accuracy on correct outcomes.

**Cause.** The first guess was the learning rate, but the trainer already limits it, and changes those weights by about
1e-13. The delta encoding spreads its error evenly over blocks of 128 parameters, so they received an error of about 0.01
from their neighbours' updates, and multiplied it by 6e6. No step size of the core is small enough for that.

**Fix.** The default selection of trainable tensors leaves out those whose parameters change a logit by more than 8 per unit
(`model/onnx/sensitivity.py`). With calibration rows, that is measured for every tensor. Without them, a layer that reads
unscaled features is judged by the size of its input, with each feature at the least scale to which the model responds. A
measurement of the logits on synthetic rows failed: they saturate the model, so nothing changes. If no matrix remains, the
model gets an adapter.

**Cost.** Those layers do not learn. A model that is already published keeps its trainable tensors until it is published
again, and so does one with `--tower-trainable`.

**Test.** `tests/model/onnx/test_sensitivity.py`.
