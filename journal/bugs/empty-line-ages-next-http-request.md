# An empty line or `OPTIONS *` made the next HTTP request a fallback

Suspected by a model that read the code. On a real tower, 20 of 20 requests fell back 100 ms after each of the two.

**Cause.** Any read started a request's age, and only a handler ended it. An empty line between requests, which RFC 9112 allows,
reaches no handler. Nor do `OPTIONS *` and a request with an unknown `Expect`.

**Fix.** The age starts at [the first byte of each request](pipelined-http-request-labelled-local.md). aiohttp's request factory, which runs for
every request, takes the times in order. None of the 40 requests falls back now.

**Test.** `test_earlier_bytes_are_no_age_of_the_next_requests` in `tests/tower/decisions/test_http_pipelining.py`.
