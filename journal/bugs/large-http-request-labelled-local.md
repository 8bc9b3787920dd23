# A large HTTP request was labelled `local` after any wait

Found by a model that tested the clients. Requests of 200 rows (133 kB) that reached a paused tower were answered after
over 300 ms, with 81% of the rows labelled `local` or `escalated`.

**Cause.** The age counted from the last data that the kernel had received. The end of a body that exceeds the receive
window arrives only when the tower reads, so the age restarted.

**Fix.** The connection takes the kernel's receive time before the first read of each request.

**Cost.** The time that a client takes to send its request now counts toward the deadlines.

**Test.** `test_age_counts_from_the_first_part_of_each_request` in `tests/tower/decisions/test_http_accounting.py`.

Pipelined requests needed [another fix](pipelined-http-request-labelled-local.md).
