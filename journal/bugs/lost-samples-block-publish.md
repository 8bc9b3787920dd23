# Lost samples blocked `publish`

Found by the simulation, with extra core losses.

**Cause.** An import fetched the recent samples for its validation, and failed if no core node had them. Only a commit replaces them,
and a core that has lost its released models commits none.

**Fix.** The import continues without them, so its validation is deferred, as on a single site.

**Cost.** None.

**Test.** `test_publish_does_not_need_samples_that_every_core_node_has_lost` in `tests/core/recovery/test_command_survival.py`.
