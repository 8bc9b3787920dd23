# The history blamed the wave that had passed

Found by a model testing releases. An import that failed in a later wave was recorded only with the first selector. A hold that had served clients
read `withheld` after a rollback.

**Cause.** The waves existed only in the release, which the next generation cleared.

**Fix.** Each commit copies the waves to the record, and a rejection marks and names the failed one. A rollback marks an import in its `canary` stage
`rolled_back`.

**Cost.** One field in a record. A core that loses its disks keeps only the waves of the open rollout.

**Tests.** `tests/core/release/test_waves.py`.
