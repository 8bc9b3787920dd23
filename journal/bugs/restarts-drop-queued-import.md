# Six clean restarts dropped a queued import

Found by a model that tested the fixes to the core. An import waited for a paused canary, and the single site was
restarted six times. The import was never committed.

**Cause.** The guard against an import that ends the process counted every process that found the import, even one that
loaded its models and went on.

**Fix.** A process that has loaded the models of a waiting import resets the count. Only consecutive starts that end
during the load or the validation drop it.

**Cost.** One more commit after each start with a queued import.

**Test.** `tests/core/recovery/test_command_survival.py`
