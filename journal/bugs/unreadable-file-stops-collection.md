# One unreadable or lost file stopped garbage collection

Found by a model that tested disk faults. A hub machine with a damaged inode in a blob that nothing needed deleted no model
until its disk was full. Reading the core showed the same: a lost spec of a retained generation stopped its collection until
that generation expired, and forever if it was pinned.

**Cause.** An unreadable manifest or spec hides which blobs a generation uses, so both collectors deleted nothing. The hub
did so after any read error, for 6 hours from each start. This came from [an earlier fix](read-error-deletes-blobs.md).

**Fix.** A hidden generation can only use blobs that are already on the disk. `BlobStore` keeps those, and collects the later
ones. A hub machine protects nothing for a generation that the core has held since its last recovery, once the machine stores
the release's branch tips and a base for each pending delta. That test needs only the number, so it also covers a manifest.

Towers were not changed. A read error postpones at most eight collections, and each failed download counts as one.

**Not chosen.** Deleting only the blobs of known, expired generations: a hidden generation may share their frozen tensors.

**Cost.** Up to twice the usual disk use while a needed generation is unreadable. The protected set is in memory, so each
restart in that time adds the blobs that are then in use.

**Test.** `tests/hub/generations/test_unreadable_blobs.py`, `tests/core/store/test_lost_generation.py`.
