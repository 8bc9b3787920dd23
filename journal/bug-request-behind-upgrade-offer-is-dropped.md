# Open: a request that is pipelined behind an `h2c` upgrade offer gets no response

Found by a model that tested the [fix for half-closed connections](bug-http-half-close-loses-responses.md). It also occurs
on an open connection. A client that waits for the response to its offer before it sends more is not affected.

**Cause.** After an upgrade offer that it does not support, the C parser of aiohttp 3.14 discards the rest of the same read.
Its Python parser does not.

**Not fixed.** No fix was attempted. `SlicedReader` could pass each request separately, but aiohttp joins them again while its
queue is full, and the change would affect every pipelining client.

**Test.** `test_request_after_an_upgrade_offer_with_a_body_is_answered[True]`, an expected failure.
