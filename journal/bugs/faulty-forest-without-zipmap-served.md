# The faulty forest was served if it was exported without ZipMap

Found by a model that tested imported models. With `zipmap=False`, `publish` accepted the [faulty export](faulty-export-served.md), and a tower chose no handoff where LightGBM chose 471 of 1,000.

**Cause.** That export ends in a multiplication by 1, at which the search for the division ended.

**Fix.** The search passes it.

**Limit.** The export of the forest's `Booster`, or with the alias `random_forest`, has no division. Its probabilities were wrong by up to 0.37, which only the framework's answers show.

**Test.** `test_faulty_export_of_a_lightgbm_forest_is_refused_without_rows` in `tests/model/onnx/test_probe.py`.
