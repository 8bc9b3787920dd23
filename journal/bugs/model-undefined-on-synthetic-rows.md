# A model that is undefined on [0, 1) was refused

Found by a model that tested imported models. A graph with `Log(-rsrp)` answered all calibration rows, and `publish` refused it for NaN outputs.

**Cause.** `publish` and the core tested every pair on three rows in [0, 1). Three other checks also assumed that a model answers synthetic
rows. A tower was not ready if its model failed on zeros. One unanswered row, even a real one, disabled the class-order check. The precision check
passed if no row was answered. A hub's load check ignores the outputs, and was not affected.

**Fix.** If a graph fails on synthetic rows, `publish` stores one calibration row that it answers in the graph's metadata. The tests of the core
and of a tower fall back on that row, and the probe rows that the model does not answer are drawn around it. A graph with a NaN or infinite weight gets no such row. The
class-order check skips unanswered rows, and the precision check fails without an answered one.

Trying more synthetic distributions was rejected: none fits a model whose inputs have different signs, and it would accept a model that answers no real row.

**Cost.** Such a model needs `--calibration-rows` at each `publish` of an ONNX file, and carries the features of one row. A core of release 0.3 refuses it.

**Test.** `tests/model/onnx/test_example_row.py`.
