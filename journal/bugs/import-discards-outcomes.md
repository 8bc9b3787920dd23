# An import discarded the period's outcomes

Found by a model testing the tower. After `publish --hub`, 1,000 confirmed outcomes reached no delta, without an event or a
metric.

**Cause.** The trainer emptied its reservoir at each change of the lineage, in case of another schema or a rollback.

**Fix.** It converts the sample unless the schema would break a client, or the manifest's provenance shows a rollback since the
previous generation, which the tower may have skipped. Each discard is logged and counted.

**Cost.** An import that changes the meaning of an input, but neither its name nor its shape, now trains on up to one period of
old rows.

**Test.** `test_compatible_import_keeps_the_outcomes`, `test_outcomes_that_a_new_lineage_cannot_use_are_counted_and_logged`.
