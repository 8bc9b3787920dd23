# A large schema disconnected every native client

Found by a model that tested the clients. With 255 classes and action costs of 17 digits, each request got a protocol
error.

**Cause.** The `SCHEMA` frame exceeded the payload limit of 1 MiB, which released clients enforce.

**Fix.** `publish` measures the same encoding, and refuses the pair with the remedy. Omitting the costs from the frame
would have made `get_schema` return a false schema.

**Cost.** Costs for 255 classes must be rounded. A generation that was already published with such a schema must be
published again.

**Test.** `test_schema_that_does_not_fit_a_frame_is_refused`.
