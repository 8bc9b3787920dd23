# `status` listed no problem while the only site's disk was full

Found by a model that tested the operator's tools. Commands failed and no generation was committed, but only the log said why.

**Cause.** A core node had no condition for a full disk. With three nodes, `etcd_failed` reveals it after a restart.

**Fix.** Each core node reports `disk_full` while its data disk has less than 1 MiB free. A commit of a larger model can fail before that.

**Cost.** One `statvfs` call per heartbeat interval.

**Test.** `test_single_site_reports_its_full_disk`.
