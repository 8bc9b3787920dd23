# An avalanche rolled back a healthy import on towers that had no replay

Found by a model that fixed [the replay of idle towers](bug-avalanche-without-replay-rejects-import.md). Three cases still had none that counted: the
towers restart during the trial, the import follows one without a verdict, or its inputs differ.

**Cause.** A tower compared only with the generation that its process had run last, and only if the inputs were equal.

**Fix.** The release names the trial's baseline. A tower that did not run it last loads it from its disk, runs it on new requests, and reports its
number. Loading 40 MB can outlast a report interval, so the tower neither passes nor fails until then, for up to 15 reports. Values that are added or
removed at the end of the row no longer prevent a replay. No threshold changed.

**Rejected.** Converting rows by the names of their inputs, as the core does for labelled rows. Clients that send flat rows give moved inputs the wrong
values, and the conversion would give the baseline the same wrong values. Both would then look equally weak, and the import would pass. A changed default
has that effect too, and used to get a replay; it no longer does.

**Open.** If inputs move or get other defaults, or most towers no longer store the baseline, no model can answer the same request as before. The reports of an
avalanche at the activation then equal those of a weak import. The core rolls back, because the alternative is to call a weak import healthy.
`test_avalanche_that_starts_at_the_activation_rejects_nothing_without_a_replay` shows this.

**Cost.** Two appended fields in a report. A tower that restarts during a trial loads a second tower model, and holds it until it has compared 256 rows.

**Tests.** `tests/core/release/test_baseline_replay.py`, `tests/tower/generations/test_baseline.py` and `tests/tower/decisions/test_replay.py`.
