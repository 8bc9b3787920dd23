# One short row closed a connection with a declared schema

Found by a model that tested the clients. Ten valid requests behind it got `CC_ERROR_CONNECTION`.

**Cause.** The width was compared with the declaration outside the handler of invalid rows, so it counted as a protocol
error.

**Fix.** Requests get error 2 and outcomes error 5, as without a declaration.

**Cost.** None.

**Test.** `test_wrong_width_under_a_client_schema_fails_only_its_frame`.
