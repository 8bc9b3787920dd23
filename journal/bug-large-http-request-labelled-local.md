# A large HTTP request was labelled `local` after any wait

Found by a model that tested the clients. Requests of 200 rows (133 kB) that reached a paused tower were answered after
over 300 ms, with 81% of the rows labelled `local` or `escalated`.

**Cause.** The age counted from the last data that the kernel had received. The end of a body that exceeds the receive
window arrives only when the tower reads, so the age restarted.

**Fix.** The connection takes the kernel's receive time before the first read of each request.

**Cost.** The time that a client takes to send its request now counts toward the deadlines.

**Test.** `test_age_counts_from_the_first_part_of_each_request` in `tests/tower/decisions/test_http_accounting.py`.

**Open.** The kernel keeps one receive time for a connection, so a pipelined request hides the age of an earlier one that is
still unread. Counting from the start of every stall, as the native socket does without an issue time, would not cover requests that
wait inside aiohttp, which has no public hook for their boundaries. Keeping the oldest time until the connection is idle fails
too: a client that sends its next request at once is never idle, so all its answers would be fallbacks.
`test_pipelined_request_does_not_hide_the_age_of_its_predecessor` is expected to fail.
