# A failover dropped a queued import

Found by a model that tested the core. Its `publish` had been interrupted, so nothing repeated it.

**Cause.** The queue was in the leader's memory.

**Fix.** An import that must wait copies its blobs to a second node and commits its request. Any leader continues it.

A model that tested this fix showed that `pause` still dropped it: a paused canary refused queued imports like new ones. It now
refuses only new ones. It also pointed out that a queued import which ends the process would do so at every start, so the import is
dropped, with `import_failed`, after [five starts that fail](restarts-drop-queued-import.md).

**Cost.** One more commit. A recovery that finds lost commits drops the request, because one of them may have overridden
it.

**Test.** `tests/core/recovery/test_command_survival.py`:
`test_queued_import_commits_after_a_failover_without_its_command`.
