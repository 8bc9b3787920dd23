# An import with another class or feature skipped the comparison with the current pair

Found by a model that tested the core. A pair with wrong labels and a fifth class passed a trusted validation set, became
`healthy`, and took the accuracy from 83% to 1%. Trusted rows with reordered inputs were refused for their loss instead of their
layout.

## Cause

The comparison ran only if both pairs had the same width and heads, and the recent rows were read only in the new schema. In every
other case it passed.

## Fix

`core/validation/row_conversion.py` converts the rows by name and fills new values with their defaults, which is what the current
clients would get. Each pair is scored on its own version of the same rows. If no conversion exists, the import is refused. The
probabilities are not renormalized over the shared classes, because a model that always chooses the new class would then pass.

## Cost

An import with a new input without a default needs `--skip-validation` once the core has 400 recent rows.

## Test

`tests/core/folding/test_changed_schemas.py`.
