# Copies and descendants of an unhealthy import were healthy

Found by models that tested the core. `rollback` restored the hub model of an import that had failed its deferred validation:
through a learned descendant, through a rollback generation that repeated it, and after its record had expired.

## Cause

A verdict looked only at the record of the generation's lineage, and only when it was written. A later failure reached nothing,
and the record expired after 64 generations.

## Fix

`derive_verdicts` runs in every commit. It follows `restores` and the lineages to each retained generation's failed ancestor,
keeps that ancestor's record, corrects `healthy` verdicts and moves the rollback target.

A model that tested the core then found the other direction: if the trial had moved to a copy or a descendant, its failure never reached the
import. It now marks an import that has no verdict (`test_failure_of_a_copy_marks_the_forced_import_that_it_repeats`).

## Cost

The core state has one more field. A rejected import that an operator restores is never `healthy`; publishing it again gives it a
new trial.

## Test

`test_late_failure_of_an_import_reaches_its_copies_and_descendants` and
`test_unhealthy_import_is_remembered_for_as_long_as_a_descendant_is_retained`.
