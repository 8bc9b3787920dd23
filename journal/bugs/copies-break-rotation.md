# Copies concentrated a tower's rows on one worker

A model that traced the misses of `dense_models` found it. Workers that were 71% busy refused rows, and in virtual time the misses fell tenfold when towers sent no copies.

**Cause.** A new batch joined the datagram of a due copy if that worker was at most two batches ahead in the rotation. A busy tower thus sent three consecutive batches to one worker. With 0.54 ms per row,
that is up to 20 ms of work, while the other workers had time.

**Fix.** The rotation is strict while the next worker accepts no backups and asks for no longer send interval, which means that it is busy with rows and not with datagrams.
[In virtual time](../dense-misses.md#changes), that raises 97.8% on time to 99.9%.

**Cost.** About 10% more datagrams on a lossy link in that state, and 2% more tower CPU in `busy_workers`. `hub_io_overload` and `overload_on_unequal_links` did not change in virtual time.

**Test.** `tests/tower/escalation/test_rotation.py`.
