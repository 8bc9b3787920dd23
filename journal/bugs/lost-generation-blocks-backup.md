# A generation that three core nodes had lost blocked `backup` and `rollback`

Found by a model that read the fix for incomplete backups, and reproduced in virtual time. `backup` retried until its timeout,
and wrote nothing restorable. `rollback` to that generation failed, although the hubs or the archive held it.

**Cause.** A site with peers took every missing blob for one that was still arriving, and asked only its peers for it.

**Fix.** The site asks its peers whether they hold the blob. If every reachable one lacks it, and the generation has not
expired meanwhile, the index omits the generation. `backup` then writes the rest and exits 2, as on a single site.
Loading a model falls back to the site's archive, and then to the hubs.

Archiving, folding and a takeover were not blocked. Garbage collection [was](unreadable-file-stops-collection.md). The loss of a
generation that folding needs already started a recovery from the hubs.

**Cost.** While one core node is down, `backup` also exits 2 for a generation that only that node holds. A read from the hubs uses
5% of their budget.

**Test.** `tests/core/store/test_lost_generation.py`.
