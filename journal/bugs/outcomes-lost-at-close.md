# Accepted outcomes were lost when a client closed

Found by a model that tested the clients. 1,200 of 3,000 outcomes for which `cc_report_outcomes` had returned `CC_OK`
were trained.

**Cause.** The tower closed the connection when it failed to write a `STATUS` frame, with outcomes still unread. It did
the same when it replaced an idle connection. And `cc_close_connection` discarded the client's own queue.

**Fix.** The tower shuts the socket down, and reads it to its end. The C client enlarges its socket buffer at close and
sends the rest, and reports a failed send as `CC_ERROR_CONNECTION`. Waiting at close would have broken the promise that
only one function blocks, and accepting only what the kernel takes would have refused bursts of small frames that fit
today.

**Cost.** None measured. A restart of the tower still loses the outcomes of its current period.

**Test.** `tests/tower/decisions/test_client_connections.py`: the three tests on outcomes.

**A second cause.** The same case later lost 100 of 3,000 outcomes in about one run of seven, on loaded CPUs. A client that
closes with unread `STATUS` frames resets the connection. uvloop then calls the reader once and removes it, so the tower
read only 64 KiB more, and never closed the socket. The tests had used asyncio's own loop. The tower now reads again without
an event after a full read, and from a disconnection on. `test_outcomes_are_read_after_a_reset_under_uvloop` shows it.
