# A full queue shed a quiet client's row

Found by a model testing the tower. Beside twelve requests of 1,024 rows, 15 of 14,594 single rows got the fallback model.

**Cause.** At 8,192 rows, the tower shed whatever arrived next.

**Fix.** It then sheds only the rows of a caller above an equal share.

**Cost.** The queue can exceed 8,192 rows until the next model call.

**Test.** `test_full_queue_takes_the_row_of_a_quiet_caller`.
