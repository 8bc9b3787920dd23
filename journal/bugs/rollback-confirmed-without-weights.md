# `rollback` exited with 0 although no hub stored its weights

Found on daemons by a model that tested disk faults. The hub's disks had room for patches, but not for the restored hub model. The core folded pending deltas into the abandoned lineage,
and the hub stored that withheld generation. `rollback` then succeeded, and was lost with the core's disk.

**Cause.** A machine reported only its highest stored number, and any number from the rollback's on confirmed it.

**Fix.** A machine lists its stored generations. Only the rollback, or a later generation that was released to all towers, confirms it.

**Cost.** One optional field in the poll. The earlier rule still applies to a machine or site of release 0.4.2 or earlier.

**Test.** `tests/core/recovery/test_rollback_confirmation.py`.
