# The C client's largest timeout overflowed

Found by a model that read the clients' code. With `timeout_ns` of `INT64_MAX`, meant as no timeout, a request timed out
at once.

**Cause.** The sum with the clock overflowed.

**Fix.** The timeout is limited to half of the range, which is 146 years.

**Cost.** None.

**Test.** The C program of `tests/tower/decisions/test_client_connections.py` uses that value.
