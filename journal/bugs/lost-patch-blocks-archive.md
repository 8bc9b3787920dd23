# A lost patch kept a branch out of the archive, and stopped learning

Found by simulation seed 3893. All three hub machines stored acknowledged deltas that were never folded. The core had an
archive, but reported `branch_limit` and held every round.

**Cause.** The archiver waited for every blob of a retained generation, including its patches and its receipt. A generation that
the core reads back from the hubs can lack them, because hubs keep only recent patches. So can one whose last copy of a patch is corrupt. Such
a branch tip was never archived, so it could not leave, and enough of them held all rounds that needed another tip.

**Fix.** Once a repair has failed to fetch a patch or a receipt, the site archives the generation without it. A rollback reads only the models and
the ledger. The generation stays pending while it is retained, so a blob that arrives later is added.

**Not chosen.** Writing the manifest as soon as the models are archived. A follower would then list generations whose patches are
only moments away, and a reader of its archive would report them as lost.

**Cost.** An audit cannot recompute such a generation from that archive. Before, the archive lacked it altogether.

**Test.** `tests/core/recovery/test_archived_branches.py`.
