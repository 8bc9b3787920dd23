# A later import ended the deferred validation of an earlier one

Found by a model that read the core, and shown in virtual time. An import with an inverted hub model was replaced before any outcome arrived.
It stayed `healthy`, and was the default target of `rollback`.

## Cause

The core dropped the check as soon as a later import had a verdict, or the import itself was no longer retained.

## Fix

Every unvalidated import is checked, on its oldest retained descendant if necessary. Outcomes do not depend on the served model, so the samples
of the later import serve if the schema is the same. A failure only marks a replaced import `unhealthy`.

## Cost

One evaluation of each unvalidated import whenever a batch arrives, until its check ends.

## Test

`test_inverted_hub_model_is_rolled_back_only_if_no_later_import_replaces_it`.
