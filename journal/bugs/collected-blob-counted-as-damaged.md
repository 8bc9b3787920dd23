# A hub machine logged `damaged_blobs_deleted` without a disk fault

Seen once by a model that tested the fleet. That run was not repeated; the race below was shown in a unit test.

**Cause.** Garbage collection could delete a blob between its write and its entry in the table of verified blobs. The next
use found a verified blob missing.

**Fix.** A blob enters the table under the collection's lock, and only if its file exists.

**Cost.** One `stat` per written blob.

**Test.** `tests/storage/test_blob_store.py`.
