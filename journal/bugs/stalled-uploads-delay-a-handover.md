# Stalled uploads delayed other clients' outcomes in a reload

Found by a model testing the tower, before any release had the code. With 300 HTTP requests of 1 MB that lacked their last bytes,
another client's outcome by ID timed out after 1 s.

**Cause.** A handover passes each connection with its buffers. Those 300 MB preceded the outcomes and the decisions in one stream.

**Fix.** `StateSender` defers large connections beyond 8 MiB until the decisions have been sent. Closing them was rejected, because
a flood of large requests has the same buffers. The longest wait for an outcome fell to 0.33 s.

**Cost.** Those connections wait for the decisions. They can still delay the old process's exit, by at most 5 s.

**Test.** `test_buffers_of_stalled_clients_follow_the_other_state`.
