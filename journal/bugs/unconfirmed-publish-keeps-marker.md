# An unconfirmed first `publish` kept the file `unpublished`

Found by a model that tested the fix for [removed core nodes](removed-nodes-form-second-core.md), which made it easy to reach.

**How it showed.** With the witness down and no hub, the first `publish` committed generation 1 and exited with 2. After the core was replaced, a
second `publish` from the same directory created another generation 1, which was lost when the hubs returned.

**Cause.** The command deleted the file only after it had succeeded. An interrupt or a timeout after the commit had the same effect.

**Fix.** It removes the file once the core has all blobs, which precedes the commit. Only a refusal by the core returns it, so that a
corrected pair can still be generation 1.

**Cost.** After an interrupt between the upload and the commit, the next `publish` waits for the hubs and skips numbers.

**Test.** `tests/admin/test_first_publish.py`.
