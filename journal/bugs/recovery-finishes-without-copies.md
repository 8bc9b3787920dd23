# A hub machine logged `recovery_finished` without its copies

Found by simulation seed 1306 at `eee4290`, and repeated on daemons of release 0.4.2.
The reads of all three machines of a hub failed for 36 s. They lost their disks
one after another, each after the previous one had logged `recovery_finished`, and an acknowledged delta was never folded.

**Cause.** A machine does not list a copy that it [cannot read](read-error-loses-delta.md). The recovering machine fetched the listed copies,
found nothing left to fetch, and reported that the next disk could go. Generations had the same fault: a peer lists none that it cannot read, or
before it has scanned its disk. There, the loss of a delta also needs the loss of the core's disks.

**Fix.** A machine also lists its unreadable deltas and generations, in two optional fields. The event waits until each accepted delta is either stored or
on neither peer's disk. It waits likewise for each generation that a peer protects from garbage collection because of a read error, unless a stored one
contains its deltas. Votes and acknowledgements do not wait for either.

**Cost.** If the last copy of a delta stays unreadable, the event waits until the operator moves the file; for a generation, at most 6 hours.
A peer of release 0.4.2 or earlier does not send the fields.

**Test.** `tests/hub/deltas/test_read_errors.py` and `tests/core/recovery/test_unreadable_hub_generations.py`.
