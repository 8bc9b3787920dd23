# With two hub machines down, towers activated no rollback

Found by a model that recorded clients under faults. It was a documented limit. It is fixed for towers with a persistent
watermark, and open for the others.

**Cause.** A tower records each activation on two machines, so that any two can tell it its lower bound after a reboot.

**Fix.** A tower with a persistent watermark writes to one machine, and after a loss of the watermark reads all three or
the core. Its records have their own key, the complement of `rehome_count`, and it writes to one machine only after two
have stored that key. A later process without the directory therefore finds no two old records.  A tower with a volatile
watermark cannot have both. Let it roll back through machine C while A and B are cut off, and then reboot from an old
disk, reaching only A and B. All three then see exactly what they would see if C and the core had failed before any
rollback. In that case the tower must serve from A and B, and here the same answer would take it backwards. Serving
after a reboot with one machine and the core down was kept.

**Cost.** A tower that loses a persistent watermark, or gains or loses the directory while empty, needs the core if a
machine is down or has no record under the new key.

**Test.** `test_rollback_through_one_machine_is_not_undone_after_the_loss_of_the_watermark`.
`test_tower_with_a_volatile_watermark_rolls_back_through_one_machine` is expected to fail.
