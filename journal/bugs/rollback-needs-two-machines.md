# With two hub machines down, towers activated no rollback

Found by a model that recorded clients under faults. It was a documented limit. It is fixed for towers with a persistent
watermark, and open for the others.

**Cause.** A tower records each activation on two machines, so that any two can tell it its lower bound after a reboot.

**Fix.** A tower with a persistent watermark writes to one machine, and after a loss of the watermark reads all three or
the core. Its records have their own key, the complement of `rehome_count`, and it writes to one machine only after two
have stored that key. A later process without the directory therefore finds no two old records.

**No fix for a volatile watermark.** Compare two histories, after each of which the tower reboots from an old disk and
reaches only machines A and B:

1. Machine C and the core's link fail. The tower must serve from the records of A and B, since a hub tolerates one
   failed machine and works without the core.
2. A and B are cut off, and the tower rolls back through C. Serving from their records would take it backwards.

The tower, A and B hold the same state and receive the same messages in both. So any protocol gives up serving in the
first, the rollback in the second, or monotonicity.

| Attempt | Why it fails |
| --- | --- |
| Write to one machine anyway | Built: the tower went backwards in the second history |
| The core as the second witness | A and B hear from neither C nor the core in both histories |
| Leases, after which A and B stop answering; or always reading all three | It gives up the first history. A regional power loss that one machine does not survive would leave every tower without decisions until the core returns |
| A note on the tower's data disk | The disk may be old or empty |
| A and B distrust their records after a restart, and C proceeds if they are down | C cannot tell a dead machine from one that is cut off |

Serving was kept: it needs one failed machine, and the blocked rollback needs two.

**Cost.** A tower that loses a persistent watermark, or gains or loses the directory while empty, needs the core if a
machine is down or has no record under the new key.

**Test.** `test_rollback_through_one_machine_is_not_undone_after_the_loss_of_the_watermark`.
`test_tower_with_a_volatile_watermark_rolls_back_through_one_machine` is expected to fail, and the test after it in that
file is the second history.
