# A bad import was compared with itself

Found by models that tested the core and recorded clients. An import that escalated half of all rows, or had a far higher loss,
became `healthy` if it was published twice, if the uplink failed during its trial, or if it was published into an idle fleet.

## Cause

The trial's baseline stayed the last verified generation, but only as the target of a rollback. Towers were measured against their
previous activation, which was the import itself or a rollback generation that repeated it. The replay compared the same two, and
so cleared the rise. A learned canary also cleared the baseline of the import from which it descended.

## Fix

A site keeps each tower's reports of its last healthy generation. `core/release/baseline.py` selects the reports that may stand
for the baseline, and falls back to the baseline's recorded loss. A replay against anything else can confirm a rise and cannot
clear it. Descendants of an import without a verdict get an import's checks. After a forced import that has not passed, the
verdict needs a second comparison, with the newest healthy generation; enforcing that one was rejected, because it would restore
the worse of two weak models.

## Cost

A site stores up to three more reports for each tower. An avalanche at the activation can reject a healthy import that directly
follows one without a verdict.

## Test

`tests/core/release/test_baselines.py`.
