# An HTTP client that closed its sending side got no response

Found by a model that tested the HTTP API. With `shutdown(SHUT_WR)` after a complete request, as in `nc -N`, more than 90 of
100 requests got no byte. The [native protocol](half-close-loses-decisions.md) had a similar bug.

**Cause.** The event loop closed the transport at the client's FIN, before the handler had written. aiohttp does the same.

**Fix.** `SlicedReader` counts the complete requests that have no response. After the FIN, it closes the connection when
there is none, so an incomplete request does not keep it open. The kernel counts a FIN as a received byte, which made
a request in several segments look older than it was, so the reader subtracts that byte. A FIN does not change the kernel's
receive time: requests that waited for a paused tower were labelled `local_fallback`, although their FIN was recent.

**Cost.** TCP does not distinguish a closed client from a half-closed one, so the tower answers both. aiohttp never answers
a few requests: one with a malformed chunk size after its head has been read, and one that is pipelined behind an upgrade
offer ([open](request-behind-upgrade-offer-is-dropped.md)). After a FIN, such a connection now lasts until the idle
timeout or its replacement, as an open one does.

**Test.** `test_half_closed_connection_gets_its_responses_and_is_then_closed` and
`test_client_that_closes_its_sending_side_gets_its_decision_without_the_idle_time`.
