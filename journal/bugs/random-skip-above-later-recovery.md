# A recovery continued below the random skip of an earlier one

Found by simulation seed 3756: generation 1000109 was issued after hubs had seen 20461740. The seed also reported a delta in no restorable
generation. That was a consequence: a run ends at its first violation, before the hubs have drained. With that violation suppressed, all 27 deltas were folded.

**Cause.** In one recovery, no two of the four clocks agreed, so the core skipped a random count, far ahead of the clock. It then lost its disks again, and
an operator excluded the only hub. The second recovery took its number from the clock. Two such recoveries can also overlap, and give one number two contents.

**Fix.** The core skips only by a time on which two clocks agree. Until then it commits nothing, and `awaiting_hubs` names the remedy. No rule without a clock exists:
the number must be above every lost commit and below every later recovery's, and only the present time lies between them.

**Cost.** In a fleet without time synchronization, a recovery waits until the operator sets two clocks, or runs `exclude` on a machine whose clock agrees with another one.
So do a reboot without persistent watermarks and the `restore` of a backup that is newer than the core. Rollbacks wait too. Towers and hubs keep serving.

**What remains.** The skip is still random if two clocks agree on a time whose number is too low. See [bugs/number-issued-twice.md](number-issued-twice.md).

**Test.** `test_recovery_without_the_hub_continues_above_one_in_which_no_two_clocks_agreed` in `tests/core/recovery/test_numbering.py`.
Two tests of repeating clocks expected the random skip. They now require that the core waits, then set the clocks, and keep their assertions.
