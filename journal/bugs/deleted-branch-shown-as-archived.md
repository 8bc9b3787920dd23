# `delta show` said `archived` for a branch that no archive held

Suspected by a model that tested the upgrade, and reproduced in virtual time. It needs a branch that release 0.3 deleted before the site had
a working archive.

**Cause.** The answer followed from the site's `--archive` option and a count of expired branches, which release 0.3 did not keep. With any
expired branch, the archived ones were reported as `expired` too.

**Fix.** The site searches the ledgers of the branches in its archive, from the delta's horizon on. If none has the delta, the answer is `expired`
on a single site or after a counted expiry. Otherwise it is `unknown`, because the other site's archive may have it.

**Cost.** For such a delta, the query reads each archived manifest since the horizon, about 1,000 by default, and one ledger per branch.
The site does not ask the other one, so after a counted expiry it says `expired` also for a branch that only the other archive holds.

**Test.** `test_deleted_branch_is_not_reported_as_archived_after_an_archive_is_added` in `tests/core/folding/test_branch_limit.py`.
