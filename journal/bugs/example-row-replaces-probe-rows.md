# An example row disabled the class-order and precision checks

Found by a model that tested the fixes to imports. A hub model that divides by the norm of a row is NaN only for zeros.
It was accepted with the opposite class order to its tower model, and 93 of 93 escalated actions were wrong.

**Cause.** Such a model stores an example row, and all probe rows were then drawn within about 10% of it. A tree is
constant there, so it correlated with nothing. The precision check used the same rows.

**Fix.** Only the probe rows that the model does not answer are replaced.

**Cost.** A model with an example row is loaded and evaluated once more for each such check.

**Test.** `tests/model/onnx/test_example_row.py`
