# The witness served blobs to every role

Found by a model that read the source. The documents say that it serves only core nodes.

**Cause.** The handler was registered with the method's general roles.

**Fix.** A witness accepts `blob.read` only from core nodes.

**Cost.** None.

**Test.** `tests/core/store/test_disk_faults.py`.
