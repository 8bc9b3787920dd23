# Screening refused healthy deltas after drift

Found by a model that tested deltas. After four of seven towers were removed, drift stopped learning for good. After an
outage, the first towers to empty their outboxes were refused.

**Cause.** Samples expired only as generations advanced, which the refusals prevented. Two queued deltas also counted as
two periods, although no other tower had reported between them.

**Fix.** A tower is faulty only if it is also an outlier among the samples that arrived since its first outlier, at
least half a period later. Samples of removed towers are dropped, and others expire after six periods on the machine's
clock.

That left a race: towers that needed over half a period to upload samples from before the drift still made a faster one
an outlier. Arrival says nothing about a sample's age, so a sample now carries the wall-clock time at which its period
ended, and counts only if that is after the earlier outlier's. That alone failed when drift began within a period:
a tower's second sample had all of it, and the others' latest samples only a part. So the first outlier must also be an
outlier among the later samples, which have at least as much drift. The condition on arrival stays, so a clock error
can only remove samples from the comparison.

Three alternatives were rejected. The sequence number gives no time,
because a tower with few outcomes skips periods. An age in the upload's header reaches only one of the three machines.
A monotonic time needs an offset, which a restarted machine has lost.

**Cost.** 9 bytes per sample, which older releases ignore. Four towers must report before one is refused, and towers
whose clocks are behind delay that by their error. A tower that becomes faulty during an outage gets its queued deltas
accepted.

**A slow clock.** The first outlier's end time came from the accused tower's own clock. If that was periods behind, old samples of the
others counted as later ones. The reference is now the hub's wall-clock time at which the first outlier arrived. A hub whose clock is
ahead of its towers' delays a refusal by that error, and the race needs most other towers' clocks to be ahead.

**No end time.** A sample of 0.4.0 or earlier, which an outbox can still hold, counted as completed at its arrival, so the race remained for it.
It now never counts as a later sample. That can only delay a refusal.

**An unusual cell.** No fix is possible. Take a healthy cell in which the model is confidently wrong, and a tower whose client swaps the labels: they can
send the same bytes. One of the two verdicts is wrong, and without screening three such towers of 30 raised every tower's log loss from 0.244 to 0.267
([tower-screening.md](../tower-screening.md)). The refusal loses no acknowledged delta, and `status` names the tower.

**Test.** The tests of drift, of clocks and of forgotten samples in `tests/hub/deltas/test_screening.py`.
