# A queued import blocked `publish --skip-canary`

Found by a model that tested the fixes to the core. Behind an interrupted import that waited for a paused canary,
`publish --skip-canary` was refused. Without the pause it waited for the trial.

**Cause.** The importer runs one job at a time, and a waiting job kept it. A test of the pause asserted that refusal; it
now asserts it for an import with a canary.

**Fix.** An import without a canary ends the waiting job, and its commit removes the queued import, so the newest
command wins. If it is refused, the queued import continues.

At first, a superseded import whose command still ran was submitted again, and replaced the newer one, as a model that tested
the fix showed. The commit now records its request ID, and that command fails with the cause.

**Cost.** The state field `superseded_request_id`.

**Test.** `tests/core/recovery/test_command_survival.py`
