# One outcome with an unknown ID stopped training

Found by models that tested the clients and imported models. An outcome whose cell ID was beyond an embedding table made its tower
discard the whole period. In the core's recent rows, it failed the hub model's training in every later round.

## Cause

Rows were checked for their shape and range, but never on the model, and a trainer fails for a whole batch.

## Fix

The tower filters a period's rows with its served model. The core filters each round's new rows with both models, and the rows
that it draws for the hub model, which covers those that are already stored.

## Cost

One more forward pass over the rows, on towers within `training_cpu_share`.

## Test

`tests/core/folding/test_unanswerable_rows.py`.
