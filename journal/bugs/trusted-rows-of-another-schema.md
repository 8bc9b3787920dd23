# Generations were validated on trusted rows with the wrong columns

Found by a model that fixed the validation of imports. After a `--skip-validation` import that reordered the inputs, or a rollback
across such an import, learned generations and later imports read the trusted rows in their old order. The check then passed bad
generations and rejected good ones.

**Cause.** Only the row width was compared. Encoded rows hold a hash of their schema, which does not suffice to convert them.

**Fix.** The core finds the schema with that hash among the retained generations, keeps it in the learning state, and converts the
rows to the released schema before each use. If that is impossible, the generation is rejected with the cause.

**Cost.** One optional field in the learning state. If the rows have another schema than the released pair, and neither the state nor a
retained generation has theirs, rounds are rejected until `validation set` or `validation clear`.

**Test.** `tests/core/release/test_trusted_rows.py`.
