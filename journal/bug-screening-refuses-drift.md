# Screening refused healthy deltas after drift

Found by a model that tested deltas. After four of seven towers were removed, drift stopped learning for good. After an
outage, the first towers to empty their outboxes were refused.

**Cause.** Samples expired only as generations advanced, which the refusals prevented. Two queued deltas also counted as
two periods, although no other tower had reported between them.

**Fix.** A tower is faulty only if it is also an outlier among the samples that arrived since its first outlier, at
least half a period later. Samples of removed towers are dropped, and others expire after six periods on the machine's
clock. Deltas carry no time; deriving one from the sequence number was rejected, because a tower with few outcomes skips
periods.

**Cost.** A tower that becomes faulty during an outage gets its queued deltas accepted. Four towers must report before
one is refused. Towers that need over half a period to upload samples from before the drift can still make a faster one
an outlier.

**Test.** The last three tests in `tests/hub/deltas/test_screening.py`.
