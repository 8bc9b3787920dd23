# `evaluate` ignored options for a generation

Found by a model that tested imported models. `evaluate 1 --schema` printed a recall of 0.18 instead of 0.79.

**Cause.** Only the branch for files read `--schema` and `--calibration-rows`. `plan` also ignored `--schema` without models.

**Fix.** Both options apply to a generation. `kind`, which cannot, is refused, and so is `plan --schema` without models.

**Cost.** None.

**Test.** `test_evaluate_applies_its_options_to_a_generation_as_to_files` in `tests/model/format/test_declarations.py`.
