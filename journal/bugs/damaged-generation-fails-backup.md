# Damaged generations stayed retained, and `backup` failed

Found by a model that tested [the later hashing of tips](restart-hashes-all-tips.md), on real daemons. A single site rebooted with flipped bits in older models, while a hub machine was down.
`backup` then exited with 2 for five generations, although the site's archive had them all. Release 0.5.0 dropped them in the recovery, and exited with 0.

**Cause.** The recovery now keeps a generation whose files have the right sizes. The maintenance found the damage later, but repaired only from other core nodes, and from the hubs for a generation in use.

**Fix.** Before it declares a blob lost, the maintenance copies it from the site's archive. That also repairs damage on a running site.
The recovery hashes each ledger again, because they are small: it had also ended without naming an unreadable one (`tests/core/recovery/test_read_errors.py`).

**Cost.** While a blob is lost, a hanging archive can delay one pass by 10 s. Without any intact copy, `backup` still names the generation and exits with 2 until it expires.

**Test.** `test_archive_repairs_a_generation_that_no_hub_stores` in `tests/core/recovery/test_unhashed_tips.py`.
