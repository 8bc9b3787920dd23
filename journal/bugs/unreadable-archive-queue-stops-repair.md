# One unreadable file in the archive's queue stopped a site's repair

Found by a model that audited every reader of the data directory, and reproduced in virtual time. After a restart with an
unreadable file in `unarchived/`, the site repaired, archived and collected nothing, and reported no condition.

**Cause.** The queue was read in one step before the first collection, which raised the error at every attempt.

**Fix.** The file is skipped, retried and reported in `archive_failed`. The blobs that it may name
[stay](unreadable-file-stops-collection.md). A queue file that cannot be deleted no longer delays other generations.

The same audit found that an I/O error in the `core.sqlite` of a release up to 0.2 counted as corruption, so the upgraded site
would start empty and never read the file again. The start now fails with the error.

**Test.** `test_generations_stay_until_the_archive_has_them` in `tests/core/store/test_disk_faults.py`, and
`tests/core/store/test_store_contract.py`.
