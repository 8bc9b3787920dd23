# One unreadable file stopped a tower's uploads, or a hub machine's recovery

Found by a model that tested towers and hubs, with a damaged inode on ext4.

**Cause.** The load of the outbox or of the verdict table failed as a whole, and was retried forever. Such a file can be
neither deleted nor replaced by a rename.

**Fix.** The outbox skips and retries the file. A hub machine counts its table as missing once both peers answer and
[have recovered](unreadable-verdicts-replaced-by-old-disk.md); without that check, one error on all three machines would erase the verdicts. `FileDisk`
writes later versions of a file with a damaged inode to `.substitutes/`. A corrupt outbox file now logs the documented
`delta_discarded`, and a write that hangs raises `disk_stalled`.

**Cost.** One more `stat` per file operation, and one optional field in the hub's replica state. A machine with an
unreadable table takes no deltas while a peer is down.

**Test.** `tests/tower/deltas/test_sender.py`, `tests/hub/deltas/test_read_errors.py`,
`tests/storage/test_file_disk.py`.
