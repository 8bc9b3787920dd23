# A handover lost a delta in mid-write, and biased the sample

Found by a model testing the tower. With an `fsync` of 8 s, 1,000 confirmed outcomes reached no delta. After any handover, later
outcomes were 9% of the period and 73% of its sample.

**Cause.** The trainer forgot its rows before the write had ended, and passed on a sample without the number of outcomes that it
represents.

**Fix.** The trainer keeps the rows until the delta is durable. The predecessor awaits the write for 9 s, and otherwise passes
them on. A failed write returns them to the next period. Samples are merged by their counts.

**Cost.** A reload can take 9 s longer on a stalled disk, and the successor follows no rollback meanwhile. A write that succeeds
between that timeout and the exit puts the outcomes into two deltas.

**Test.** `test_outcomes_of_a_delta_are_passed_on_unless_its_write_succeeds`,
`test_merged_sample_counts_as_the_outcomes_that_it_represents`,
`test_successor_gets_the_number_of_outcomes_and_restores_a_deleted_socket_file`.
