# A witness whose etcd could not start kept both sites without a quorum

Found by a model that recorded the fleet under faults. The witness had space for a checkpoint, but not for etcd's log.

**Cause.** It kept proposing clusters with whichever site was stopped. Each left that site alone, and out of phase with
the other.

**Fix.** After two members in a row exit without a quorum, the node offers no checkpoint for ten peer timeouts (20 s),
and reports `etcd_failed`.

**Cost.** After its repair, such a node returns up to 20 s later.

**Test.** `tests/core/store/test_disk_faults.py`.
