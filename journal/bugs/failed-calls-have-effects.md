# Failed calls had effects

Found by a model testing the tower. Five HTTP requests got status 400, and the log had 95 decisions for them. A call with one
invalid label used 38 of its 99 other outcomes, and named the wrong row.

**Cause.** The history recorded each row before its request had a result. Outcomes by ID were checked and committed block by
block.

**Fix.** A failed request marks its records, and the log omits them. The log waits for the open calls instead of for 0.1 s. Labels
are checked first, and all outcomes of a call are added at once.

**Cost.** None.

**Test.** `test_log_omits_the_rows_of_a_failed_http_request_even_if_a_flush_precedes_its_end`,
`test_invalid_label_refuses_the_outcomes_of_all_blocks_and_names_its_row`.
