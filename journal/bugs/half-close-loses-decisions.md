# A client that closed its sending side lost its unread decisions

Found by a model that tested the clients. It got about 160 of 1,000 when it began to read after 0.5 s.

**Cause.** The tower closed the connection 120 ms after the end of the client's stream, and discarded what its socket
had not taken.

**Fix.** It closes once it has had nothing to write for 120 ms. The limits on unread bytes and on connections still
apply.

**Cost.** None.

**Test.** `test_client_that_closes_its_sending_side_can_read_its_decisions_later`.
