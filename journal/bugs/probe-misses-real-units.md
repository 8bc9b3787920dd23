# Verification ran only on rows that saturate the model

Found by a model that tested imported models. With a carrier frequency of 3,500 MHz among the features, every synthetic row got
the same answer. A tuned threshold was therefore ignored (226 of 1,000 actions), and a dynamically quantized model was accepted.
A pipeline with a `OneHotEncoder` rejected every synthetic row, and was refused.

**Fix.** The probe (`model/onnx/probe.py`) adds the calibration rows, and bisects the lines between rows with different
actions. If all actions are equal, it looks for another one at scales of up to 1e8. Columns that reach a `OneHotEncoder` take
its categories, and the self-tests of `publish` and of the nodes substitute valid ones. A label that stays constant, and that no
`ArgMax` or classifier node selects, needs calibration rows. Dynamic quantization is refused by its operator. A model whose
scores are constant at every scale is still accepted, because the served model then gives that constant.

Rows near a border expose float32 rounding, which depends on the batch size. A deviation therefore passes if the file's own
answer changes as much when its inputs move by a few units in the last place. Naive Bayes does not normalize far rows exactly,
which refused some valid exports as random; that error is now allowed for too. Of 260 exports from scikit-learn, LightGBM,
XGBoost and PyTorch, at three feature scales, none that passed before is refused, with or without calibration rows.

**Cost.** `publish` evaluates about two to three times as many rows.

**Test.** `tests/model/onnx/test_probe.py`.
