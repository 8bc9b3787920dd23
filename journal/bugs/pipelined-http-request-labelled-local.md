# A pipelined HTTP request was labelled `local` after any wait

Found by a model that tested the clients. A paused tower got one request, and 100 ms later a second on the same connection.
It labelled the first `local` in 60 of 60 tries.

**Cause.** The kernel keeps only the time of a connection's last segment, and the tower kept one arrival time per connection.

**Fix.** The reader finds the request boundaries itself, because aiohttp does not report them, and keeps one time per request. A request has
the kernel's time if it contains the last byte that had arrived, or if all unread bytes came in one segment; `TCP_INFO` counts both.
Any other request counts from when the socket was last known to be empty. The first such request starts the native socket's
`ArrivalClock`, which keeps that bound recent. All 60 answers are now fallbacks, and 80 of 80 prompt pipelined ones stay `local`.

Two rules without a second parser were rejected:

| Rule | Why it fails |
| --- | --- |
| Keep the oldest time until the connection is idle | A client that sends its next request at once is never idle |
| A request whose bytes were buffered before its predecessor ended inherits that arrival time | The wrong label is the predecessor's: the kernel has already replaced its time with the later request's. Correcting it requires knowing that bytes follow its end, even part of a head or an empty line, which aiohttp does not show |

The second parser only sets times. It buffers at most 2 MiB of a head or line, and a seeded test compares its boundaries with aiohttp's.

**Cost.** A tower's first pipelined requests may be fallbacks, and so may those behind a backlog that has not drained for 20 ms.
CPU time of a real tower, in three alternating runs on a shared machine:

| Measure | 0.4.1 | With the fix |
| --- | --- | --- |
| One sequential single-row request | 315, 344, 278 µs | 358, 369, 354 µs |
| Idle, after a request has started the clock | 0.5, 0.4, 0.5% of a core | 4.2, 4.5, 4.0% |

**Test.** `tests/tower/decisions/test_http_pipelining.py`, and `test_pipelined_request_does_not_hide_the_age_of_its_predecessor`.
