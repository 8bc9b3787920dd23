# A hub machine logged `damaged_blobs_deleted` for blobs that it kept

Found by a model that fixed the handling of read errors.

**Cause.** The event used the counter that triggers a rescan, which also rises when a blob starts or stops being unreadable.

**Fix.** The event follows a counter of corrupt and vanished blobs. Unreadable ones raise the condition `blobs_unreadable`, as on a core node.

**Cost.** None.

**Test.** `tests/hub/generations/test_unreadable_blobs.py`.
