# A tower logged a traceback after a clock step of 1,300 hours

Found by a model that tested the operator's tools, with a step of the monotonic clock, as after the suspension of a virtual machine.

**Cause.** `deadline_ms` counts from the session's creation in 32 bits, which is 49.7 days. A heartbeat ends a session after 6 hours,
so a tower that keeps running never reaches the limit. After the step, a request preceded that heartbeat.

**Fix.** The tower limits the field to its maximum. That is earlier than the real deadline, so a hub whose clock has also advanced drops the request.

**Cost.** None.

**Test.** `test_request_after_a_suspension_of_54_days_is_sealed_and_counts_as_late`.
