# The decision log had gaps without a note

Found by a model testing the tower. A crash soon after a start or an idle minute lost 890 decisions without a note. One damaged
inode ended the log for good. At 32,000 rows/s, a healthy disk dropped a quarter of the records.

**Cause.** The marker of a running process came with its first batch, and the note covered one minute after the last logged
decision. Any error of an old file failed the store or the search. A flush waited 5 s, however many rows were pending.

**Fix.** The marker is written at the start, and stays during a handover. The note lasts until the next start. An unreadable index
becomes a note for its hour, and a failed deletion is retried without stopping the log. 30,000 pending rows start a flush. A query
also keeps its answer, so that a failed upload resumes.

**Cost.** One synced write at each start. A stalled disk holds 240,000 rows in memory instead of 120,000.

**Test.** `test_crash_is_noted_after_any_idle_time_and_a_crash_loop_adds_no_files`,
`test_unreadable_and_undeletable_index_costs_only_its_hour`, `test_surge_is_written_before_the_flush_interval_ends`,
`test_repeated_upload_has_the_same_payload`.
