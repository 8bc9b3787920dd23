# A hub machine logged `recovery_finished` without its copies

Found by simulation seed 1306 at `eee4290`. The reads of all three machines of a hub failed for 36 s. They lost their disks
one after another, each after the previous one had logged `recovery_finished`, and an acknowledged delta was never folded.

**Cause.** A machine does not list a copy that it [cannot read](bug-read-error-loses-delta.md). The recovering machine fetched the listed copies,
found nothing left to fetch, and reported that the next disk could go.

**Fix.** A machine's state also lists its unreadable deltas, in an optional field. The event waits until each accepted delta is either stored or
on neither peer's disk. Votes and acknowledgements do not wait for that.

**Cost.** If the last copy of a delta stays unreadable, the event waits until the operator moves the file. A peer of release 0.4.2 or earlier
does not send the field.

**Test.** `tests/hub/deltas/test_read_errors.py`.
