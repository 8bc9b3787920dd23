# Failed rows were scored as action 0

Found by a model that tested imported models. `evaluate` printed an accuracy of 96% for a model that failed on half of the rows.

**Cause.** The action of NaN probabilities was index 0, in `evaluate` and in every cost comparison.

**Fix.** Such a row has `FAILED_ACTION`, which costs as much as the worst action for its label. `evaluate` and `publish` print the
count. A row that only the hub fails on has the tower's answer, as on a tower.

**Cost.** `publish` runs each model once more on the calibration rows.

**Test.** `test_failed_rows_are_never_scored_as_right`, and `test_evaluate_counts_the_rows_on_which_a_model_fails`.
