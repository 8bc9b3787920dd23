# One datagram ended a hub worker

Found by a model that tested the product's guards. A request with 1,200 nested arrays in a surplus field restarted the
worker, so other towers got no answers.

**Cause.** msgspec raises `RecursionError` while it skips such a field. Each decoder listed its own exceptions, and
several lacked that one.

**Fix.** `errors.DECODE_ERRORS` lists them once.

**Cost.** None.

**Test.** `test_deeply_nested_request_is_rejected_and_the_worker_continues`.
