# The first import was not validated

Found by a model that tested imported models. The first `publish` accepted a tower model and a hub model with opposite class
orders, and 45 of 45 escalated actions were inverted.

## Cause

The importer called `validate_import` only if a generation was released, although the class order is checked on probe rows and
needs none.

## Fix

It now calls it for every import without `--skip-validation`.

## Cost

None.

## Test

`tests/core/release/test_first_import.py`.
