# An unreadable blob of an old generation fills a hub machine's disk (open)

Found by a model that tested recent fixes. A machine restarted with a damaged inode in a blob that nothing needed. It deleted
no model from then on, and stopped loading releases when its 200 MB disk was full. Its peers used 97 MB.

**Cause.** A machine [collects nothing for 6 hours](bug-read-error-deletes-blobs.md) after any read error, and each restart
begins that time again. An unneeded blob is never fetched again, so its error never clears.

**Not fixed.** No fix was tried. The pause protects what may be the last copy of a generation, so a mistake here loses data.
A fix could ignore a blob whose generations are all redundant by the rule of `GenerationRetention`. `BlobStore` would have
to ignore it too, because it postpones eight more collections.

**Test.** `test_damaged_blob_of_an_old_generation_does_not_stop_garbage_collection` in
`tests/hub/generations/test_unreadable_blobs.py`, marked `xfail` for an unreadable file.
