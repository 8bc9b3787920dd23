# Most rounds of an unscaled model that was published without calibration rows are rejected

Open. Found by a model that tested recent fixes on daemons. A scikit-learn MLP on raw features (dBm, dB, km/h) had 23 of 30 rounds
rejected. Each leaves a branch, and at `release.retained_branches` learning stops. No delta is lost, and no answer is wrong.
With `--calibration-rows` or a `StandardScaler`, none of 34 was rejected.

**Cause.** Without rows, `publish` estimates each feature's size as 1, 1,000 or 1,000,000. The model responds to a change of 1 in each feature,
so all sizes are 1, although the signal level is near -95, and no tensor is frozen. With rows, two matrices are.
The encoded updates then do harm: in 10 of 10 trials the loss rose at every step, by 0.00002 to 0.00007 at 2^-12.
Before [the step had a lower bound](bug-small-step-discards-deltas.md), such rounds were released with a negligible step.

| Considered | Why it is no fix |
| --- | --- |
| Judge the later layers as well | The estimated input is as small as that of a standardized model, so even the first layer passes |
| Detect raw features by the logits' spread on standard normal rows | It was 0.34 and 0.43 for this model, and 0.42 and 0.43 for a standardized one with noisy labels |
| Tolerate a larger rise at the smallest step | Each such round would release a worse model |
| Permit smaller steps again | It brings back the discarded deltas |

Not tried: an adapter for every model whose first layer reads the features directly, which also stops the training of correctly
standardized ones; and a new selection on the core once it has real rows.

**Test.** The expected failure of `test_layer_that_reads_features_of_a_few_hundred_is_frozen` in `tests/model/onnx/test_sensitivity.py`.
