# A failing archive lost generations and stopped blob repair

Found by models that tested the core and the operator's tools. `status` listed no problem.

**Cause.** Archiving was a step of the repair pass, after a garbage collection that ignored it. Its error ended the
pass.

**Fix.** The archive has its own task, and raises `archive_failed`. Garbage collection keeps the generations that are
pending. After a failure, their manifests are queued on the site's disk, because the state lists only the newest 256. A
failing archive no longer stops a node's start or a tower's deltas either.

**Cost.** The site's disk grows while the archive fails. A tower does not archive a delta later.

**Test.** `tests/core/store/test_disk_faults.py`, `tests/tower/deltas/test_sender.py`.
