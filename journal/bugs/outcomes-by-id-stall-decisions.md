# Outcomes by ID stalled all decisions

Found by a model testing the tower. With a window of 600 s at 2,000 decisions/s, the first report blocked the event loop for 166
to 235 ms, and each later one of 1,024 IDs for 40 ms.

**Cause.** Each block of one second had its own dictionary, which the first report built and every report probed.

**Fix.** Sealed blocks enter sorted arrays of up to 65,536 IDs. One dictionary for the window was rejected, because its resizing
copies a million entries in one step.

**Cost.** Every tower now builds the index: 16 bytes for each decision, and one merge a second.

**Test.** `test_report_reads_no_sealed_block_beyond_its_own_rows`.
