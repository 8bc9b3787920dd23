# The fallback of a stalled tower is late

Found in lab runs, and by models that recorded clients under faults. Some answers arrived after 60 ms. Each was labelled
`local_fallback`.

**Cause.** The tower process did not run, or had a backlog, before it had computed the row.
[tracing-stalls.md](../tracing-stalls.md) attributes the stalls. Two causes in the product are fixed: rows that a model
rejects, and one client's queue.

**Fix.** None is possible for a suspended tower. The client library has no model, so until the tower runs there is no
action to return. An invented action would be a wrong answer with no generation, and an error at 60 ms is what
`timeout_s` already gives.

The [fallback model](../fallback-model.md) removes the backlog as a cause, but it runs in the tower too. A client that held a copy could answer
during a stall, but it would not learn of a rollback then, and each client library would need its own runtime.

**Cost.** None.

**Test.** `test_fallback_arrives_within_the_deadline_although_the_tower_stalls_first` in
`tests/tower/decisions/test_service.py` is expected to fail.
