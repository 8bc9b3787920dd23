# After a core loss, trusted rows were read in their old order

A model that read the recovery noticed that it discards the learning state if it releases nothing, and with it the
[schema of the trusted rows](trusted-rows-of-another-schema.md). Empty disks lose that state too, and `restore` does not return it. Reproduced in virtual time.

The core then searches the retained generations for the schema. That gave the right rows or a rejection with the cause, except in one case: the rows were set
without value names, an import added names, and another reordered them. Generations were then validated on the wrong columns.

**Cause.** The search ended at the schema without names, which converts by position. Only the lost state had recorded the names.

**Fix.** The search also applies the schemas of the later released lineages, as the core did when it released them. The recovery still discards the state, whose
samples may have been rolled back.

**Cost.** One conversion of the rows per retained lineage, until the state has the schema again.

**The remainder.** If the generation without names was retained, as by a pin, and none with the first names was, nothing recorded the order. So the release now names
the rows' current schema, as a blob with its own command subject, and backups contain that blob. If it is lost, the core accepts a schema from the retained generations only if its identity is
the recorded one, and otherwise rejects rounds with the cause. Storing the names themselves in the release was rejected, because every tower downloads it. So was
re-encoding the rows under the new names: an older backup would then no longer restore them.

**Test.** `test_rows_follow_the_names_of_a_later_import_after_the_learning_state_is_lost` in `tests/core/release/test_trusted_rows.py`.
