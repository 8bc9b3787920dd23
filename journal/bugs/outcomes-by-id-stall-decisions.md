# Outcomes by ID stalled all decisions

Found by a model testing the tower. With a window of 600 s at 2,000 decisions/s, the first report blocked the event loop for 166
to 235 ms, and each later one of 1,024 IDs for 40 ms.

**Cause.** Each block of one second had its own dictionary, which the first report built and every report probed.

**Fix.** Sealed blocks enter sorted arrays of up to 65,536 IDs. One dictionary for the window was rejected, because its resizing
copies a million entries in one step.

A report of 1,024 IDs from all over that window takes 5 to 6 ms, or 11 ms if a client draws each ID at random; before, it took over 200 ms on the
same loaded machine. Sorting the reported IDs gained nothing.

**Cost.** Every tower now builds the index: 16 bytes for each decision, and one merge a second.

**Test.** `test_report_reads_no_sealed_block_beyond_its_own_rows`.
