# A retry discarded what the core had read from the hubs

Found by a model that read the recovery's code. After a failed read of an offered generation, garbage collection could delete the
tensors that had arrived. A large model on an unreliable link might never finish.

**Cause.** All attempts share one pin. Each replaced it, first with only the specs of its own generation, and a success ended it.

**Fix.** An attempt adds to the pin, and a success removes only its own blobs. The pin still ends if it is idle or the disk is full.

**Cost.** An abandoned download stays for 10 to 20 minutes after the last attempt.

**Test.** `tests/core/recovery/test_resumed_read_back.py`.
