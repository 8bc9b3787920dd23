# A read error and one old disk lost acknowledged deltas

Found by simulation seeds 9637 and 8487, and repeated on daemons. Release 0.4.1 has the same code.
In the first seed, machines A and B acknowledged deltas
while C was down. A rebooted with an old disk, and B restarted while its reads failed for a while. The deltas were never folded, and
a tower that repeated one had it refused as stale.

**Cause.** B counted its [unreadable table](unreadable-file-blocks-node.md) as missing unless a peer's table was *provably* old. After
a reboot without a persistent watermark, nothing proves that. B overwrote the only current table, and deleted its copies as orphans.
There was also a window in which B had written an empty table and had not read its peers yet.

**Fix.** B replaces the table only if both peers have recovered, and its first write already contains their entries. A machine
that has not recovered reports `is_outdated`, so peers of earlier releases wait for it too.

**Cost.** If the table is unreadable for good and a peer has rebooted without a persistent watermark, the
[operator](../../docs/runbook.md#a-disk-returns-read-errors) must move the file. The machines cannot tell that case from the one above. Until then, the two peers acknowledge
and submit deltas, and the horizon stays. The simulated operator now takes that step, but only while a peer waits.

**Failed attempt to remove that cost.** A machine stores a delta before it votes for it. So B replaced its table whenever a peer had a verdict on each
file in B's `deltas/`. That ended the wait and lost no acknowledged delta. But a verdict without a payload leaves no file, and with A's old disk two of them changed:

| Verdict of A and B | After the replacement |
| --- | --- |
| Folded, while C was down | A tower that repeated the delta had it refused |
| Refused as stale, while C was cut off with a vote to accept | The delta was folded, although its tower had the refusal |

The core's ledger could restore the first, but nothing stores the second. A time limit would only make both need a longer read error. The attempt was undone.

**Test.** `tests/hub/deltas/test_read_errors.py`, where an expected failure shows the cost. The two tests with
`only_an_unreadable_table_lists` in their names fail with the attempt.
