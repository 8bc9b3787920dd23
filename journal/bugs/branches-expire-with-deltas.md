# Acknowledged deltas expired with their branch

Known before, and measured by a model that checked a record of a fleet: 264 of 973 acknowledged deltas were in no
retained generation after a run with only operator commands. `delta show` said `folded`.

**Cause.** The ninth unserved branch tip pushed the oldest one out.

**Fix.** A tip leaves only if a descendant replaces it, the leading site has archived it, or `release.expire_branches`
is set. Otherwise the round that would add a tip is held, and hubs keep its deltas. `branch_limit` warns from half of
the limit on, and `delta show` checks the tips' ledgers.

Rejected rounds back off. A first version began after two rejections, which delays the end of a short fault by hours and
saves only two of nine days until the limit; it now begins after eight.

**Cost.** The default limit is 32 instead of 8, and `plan` counts that on hubs and the core. Without an archive,
learning stops at the limit until an operator acts.

**Test.** `tests/core/folding/test_branch_limit.py`.
