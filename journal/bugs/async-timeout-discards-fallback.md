# The asyncio client raised `TimeoutError` although it held an answer

Found by a model that tested the clients. With `timeout_s` of 40 ms and a paused hub, every escalated call failed, while
`TowerClient` returned the fallback.

**Cause.** The timeout covered the whole call.

**Fix.** It ends when each row has a provisional record. The call's own deadline limits the rest.

**Cost.** None.

**Test.** `test_async_timeout_does_not_discard_a_provisional_record`.
