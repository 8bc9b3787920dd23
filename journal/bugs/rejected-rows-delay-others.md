# Rows that a model rejects delayed other clients

Found by models that tested the clients and the hubs. A client that sent cell IDs beyond an embedding table made the other
connections of its tower late, and cost other towers 6 to 21% of their escalations.

**Cause.** ONNX Runtime fails a whole call for one index. The runtime found the rows by halving the batch, so n such rows
cost 2n calls, each of which could run the whole network before it failed.

**Fix.** At load time, each `Gather`, `GatherElements`, `GatherND`, `OneHotEncoder` and integer `Div` or `Mod` whose operand
depends on the row gets a valid substitute, and an output that marks the substitution. The runtime sets the logits of the
marked rows to NaN, so any batch costs one call. Letting a NaN flow through the graph instead was rejected: a comparison, a
tree or `Where` hides it, and the row would get a wrong answer. Limiting the halving was rejected because it fails valid rows.

**Cost.** A few small nodes for each such operator. Other operators that reject a value, and those inside `If` or `Loop`,
still use the halving.

**Test.** `test_rejected_rows_cost_no_further_call_and_change_no_other_row` in `tests/model/onnx/test_guards.py`. Its `branch`
case shows the open part, and is expected to fail.
