# A request that was pipelined behind an `h2c` upgrade offer got no response

Found by a model that tested the [fix for half-closed connections](http-half-close-loses-responses.md). It also occurs
on an open connection. A client that waits for the response to its offer before it sends more is not affected.

**Cause.** After an upgrade offer that it does not support, the C parser of aiohttp 3.14 discards the rest of the same read.
Its Python parser does not.

**Fix.** None was attempted on aiohttp. The [listener on httptools](../http-api.md#httptools-again) gives its parser only the head, so an offer affects nothing after it.

**Test.** `test_request_after_an_upgrade_offer_with_a_body_is_answered[True]`.
