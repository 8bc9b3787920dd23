# One row ended the process that evaluated it

Found by a model that tested imported models. A hub model divided one `int64` input by another. An outcome with the lowest
`int64` and -1 ended both core sites with SIGFPE, at every start, because the sample was stored. As a request it ended a tower.

**Cause.** ONNX Runtime 1.32 raises an error for a divisor of 0 in `Div` and `Mod`, and `Mod` handles -1. `Div` executes the
CPU's division, which traps on that one quotient.

**Fix.** Every session rewrites integer `Div` when it loads a graph, including subgraphs and functions
(`model/onnx/guards.py`). For a divisor of -1 it computes `(a * b) / (b * b)`, which wraps around as NumPy does. That form is
exact in every type, so a node whose type ONNX cannot infer gets it too. A rewrite in the importer was rejected, because it
would leave the generations that are already published unguarded. The GPU runtime's `Div` does the same.

**Cost.** Six small nodes for each integer division, and a type inference at load time for graphs that divide.

**Test.** `test_lowest_integer_divided_by_minus_one_wraps_around` in `tests/model/onnx/test_guards.py`.
