# The asyncio client timed out forever in a second event loop

Found by a model that tested the clients. Each `asyncio.run` after the first raised `TimeoutError`.

**Cause.** The connection's transport belonged to a closed loop, and did not count as closing. A timeout did not replace
the connection either.

**Fix.** The client keeps a connection, a lock and request IDs for each process and loop. After a timeout, new calls use
a new connection. The old one stays open for another `timeout_s`, because closing it at once would fail its other calls.

**Cost.** None.

**Test.** `test_async_client_works_in_successive_event_loops`, `test_async_client_reconnects_after_a_timeout`.
