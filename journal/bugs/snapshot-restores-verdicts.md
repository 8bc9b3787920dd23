# A hub machine's snapshot vouched for its old verdicts

Inferred by a model from the documentation, and shown by one testing the hubs. A machine booted from a snapshot with its watermark, beside a peer that had missed a delta. The two refused that delta although the hub had
acknowledged it, and could raise their horizon past it, which deletes the third machine's copy.

**Cause.** The verdict table's stamp was in the persistent watermark, and a snapshot restores both.

**Fix.** The stamp is in the run directory, like that of the hubs' quorum. After a boot, a machine reads both peers before it votes on an earlier offer. A boot marker that keeps the table's `first_head` was designed, and dropped:
it would still trust a hub whose three machines boot from snapshots of one instant, which no node can tell from a power loss.

**Cost.** A persistent watermark no longer lets a rebooted machine do without a peer that is down. Until that peer returns or is replaced, undecided deltas that were first offered before the boot wait, and the ledger grows. New deltas and accepted ones continue.
After a power loss of two machines, a repeated offer waits for the core, a stale one is answered `expired`, and the horizon waits for the hub's towers. The first start after the upgrade counts as a boot.

**Test.** `test_snapshot_of_one_machine_contradicts_no_acknowledgement` in `tests/hub/deltas/test_lost_deltas.py`.
