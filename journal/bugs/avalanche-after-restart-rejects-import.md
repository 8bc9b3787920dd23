# An avalanche rolled back a healthy import on towers that had no replay

Found by a model that fixed [the replay of idle towers](avalanche-without-replay-rejects-import.md). Three cases still had none that counted: the
towers restart during the trial, the import follows one without a verdict, or its inputs differ.

**Cause.** A tower compared only with the generation that its process had run last, and only if the inputs were equal.

**Fix.** The release names the trial's baseline. A tower that did not run it last loads it from its disk, runs it on new requests, and reports its
number. Loading 40 MB can outlast a report interval, so the tower neither passes nor fails until then, for up to 15 reports. Values that are added or
removed at the end of the row no longer prevent a replay. No threshold changed.

**Rejected.** Converting rows by the names of their inputs, as the core does for labelled rows. Clients that send flat rows give moved inputs the wrong
values, and the conversion would give the baseline the same wrong values. Both would then look equally weak, and the import would pass.

**Changed defaults.** They have that effect too, and at first got no replay. A value that equals its new default was either sent or omitted, so the earlier
model now runs on both readings, and a row counts as uncertain for it only if it is in both. That is exact for clients that send the value, and for inputs
that the earlier tower model does not depend on. Otherwise it errs toward a rollback. The replay takes twice the model calls in this case.

**Failed attempt.** The same rule for moved inputs, with the row as sent and as converted by name. It hides no weak import, but explains few avalanches,
because a model is confident on other rows once its columns are mixed up. In an avalanche of 40%, 117 of the 120 swaps of two of the radio model's 16 inputs
left a rise above the limit of 0.05, with a median of 0.20.

**Open.** If inputs move, if clients rely on a changed default that the earlier model depends on, or if most towers no longer store the baseline, the tower cannot compute what the baseline would have answered. The reports of an
avalanche at the activation then equal those of a weak import. The core rolls back, because the alternative is to call a weak import healthy.
`test_avalanche_that_starts_at_the_activation_rejects_nothing_without_a_replay` shows this.

**Cost.** Two appended fields in a report. A tower that restarts during a trial loads a second tower model, and holds it until it has compared 256 rows.

**Tests.** `tests/core/release/test_baseline_replay.py`, `tests/tower/generations/test_baseline.py`, `tests/tower/decisions/test_replay.py`
and `test_replay_defaults.py` beside it.
