# Most rounds of a model with unscaled features were rejected

Found by a model that tested recent fixes on daemons. A scikit-learn MLP on raw features (dBm, dB, km/h), published without calibration rows,
had 23 of 30 rounds rejected. Each leaves a branch, and at `release.retained_branches` learning stops.
Before [the step had a lower bound](small-step-discards-deltas.md), such rounds were released with a negligible step.

**Cause.** The first guess was that `publish` had not frozen the first layer. But a deeper model failed with calibration rows too, and its updates
were harmful before they were encoded: they raised the loss from 0.54 to between 0.97 and 1.60.

1. The towers' training diverged. The rate of each layer was limited by its inputs alone, which suffices only if no layer follows it.
2. Biases learned at the full rate, thousands of times as fast as a matrix that reads large values. The encoding spread their error into that matrix.

**Fix.** The trainer of imported models limits each matrix's rate to 0.25 divided by an estimate of its Fisher information, from the layer's inputs and
its output gradient. Biases and other small tensors learn at most ten times as fast as the slowest matrix. No format changes, and a model that is
already published benefits once its towers are upgraded. The built-in model standardizes its inputs, and its trainer is unchanged.

Each row covers 20 rounds of two towers without drift, 20 after a shift of the labels, and 20 after a change of the features' weights.

| Model | Rejected of 60, before | After | Final loss of the third run, before | After |
| --- | --- | --- | --- | --- |
| Raw features, three layers of 64 | 28 | 0 | 0.745 | 0.513 |
| The same with calibration rows | 21 | 0 | 0.708 | 0.560 |
| Raw features divided by 5, two layers of 32 | 28 | 0 | 0.560 | 0.374 |
| Raw features, one layer of 100 | 10 | 0 | 0.773 | 0.805 |
| One feature near 900, two layers of 32 | 2 | 0 | 0.479 | 0.532 |
| Standardized, two layers of 32 | 0 | 0 | 0.192 | 0.192 |
| Standardized, two layers of 512 | 0 | 0 | 0.322 | 0.322 |
| 300 independent standardized features | 0 | 0 | 0.498 | 0.488 |
| 200 correlated standardized features | 0 | 0 | 0.461 | 0.494 |

On daemons, the first model had 13 of 35 rounds rejected before, and none after.

| Failed attempt | Result |
| --- | --- |
| The first limit alone | 14 of 20 rounds were rejected with a feature near 900 and 4,096 outcomes per delta |
| A limit of 1 instead of 0.25 | 16 of 20 rounds of the first model were rejected |
| The Frobenius norm as the estimate of the inputs' eigenvalue | With 300 independent features, the final loss was 0.977 |
| Scale the gradient by the number of tokens instead of examples | It slowed a sequence model that reads only its last token |
| Detect raw features at `publish` by the logits' spread on standard normal rows | It was the same for a standardized model with noisy labels |

**Cost.** Shallow models on raw features, and models with many correlated features, follow a large drift more slowly, as the table shows.
So do adapters without calibration rows: one for gradient boosting reached 0.785 instead of 0.716.
Sampling noise can still reject a round: with 20 outcomes per delta and a feature near 900, 2 of 60 were.

**Test.** `tests/core/folding/test_unscaled_model.py`. Both cases fail without the fix, and the second also with the first limit alone.
