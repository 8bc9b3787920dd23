# A brief memory shortage refused an import

Found by a model that killed the core's child processes. Two SIGKILLs in direct succession refused an import, dropped a queued one, or discarded the recent rows.

**Cause.** Every end of a child counted against the model or its rows, and the second attempt followed at once.

**Fix.** SIGKILL first gets four further attempts within 15 s. Unlimited attempts were rejected: an import that never fits in memory would hold all rounds forever.

**Cost.** Such an import is refused later. A longer shortage still has the old effects.

**Test.** `test_killed_children_are_started_again_after_a_delay_but_not_forever`.
