# A read error and one old disk lost acknowledged deltas

Found by simulation seeds 9637 and 8487, and repeated on daemons. Release 0.4.1 has the same code.
In the first seed, machines A and B acknowledged deltas
while C was down. A rebooted with an old disk, and B restarted while its reads failed for a while. The deltas were never folded, and
a tower that repeated one had it refused as stale.

**Cause.** B counted its [unreadable table](bug-unreadable-file-blocks-node.md) as missing unless a peer's table was *provably* old. After
a reboot without a persistent watermark, nothing proves that. B overwrote the only current table, and deleted its copies as orphans.
There was also a window in which B had written an empty table and had not read its peers yet.

**Fix.** B replaces the table only if both peers have recovered, and its first write already contains their entries. A machine
that has not recovered reports `is_outdated`, so peers of earlier releases wait for it too.

**Cost.** If the table is unreadable for good and a peer has rebooted without a persistent watermark, the
[operator](../docs/runbook.md#a-disk-returns-read-errors) must move the file. The machines cannot tell that case from the one above. Until then, the two peers acknowledge
and submit deltas, and the horizon stays. The simulated operator now takes that step, but only while a peer waits.

**Test.** `tests/hub/deltas/test_read_errors.py`, where an expected failure shows the cost.
