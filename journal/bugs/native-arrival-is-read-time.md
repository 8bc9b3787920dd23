# A request without an issue time counted from its read

Found by a model that tested the clients. A paused tower labelled answers `LOCAL` after 300 ms, for a native client that
sends `issued_ns` 0.

**Cause.** Unix stream sockets have no receive timestamps, so the tower used the time of its read.

**Fix.** Such a request counts from the last time at which its socket is known to have been empty. After the first one,
a 2 ms timer records that the event loop runs, so that idle time is not mistaken for a stall.

**Cost.** Only for a tower with such a client: 500 wake-ups per second, 2 to 8 ms less of each of that client's
deadlines, and its first request may be a fallback. The Python and C clients always send the time.

**Test.** `test_request_without_an_issue_time_counts_a_stall_before_its_read`.

**Failed attempt.** A model that tested the fix found that after a frame of 128 rows, the connection's idle time counted as the
age of its next request, because no read had followed the backlog. The tower now reads once more when a backlog ends.
