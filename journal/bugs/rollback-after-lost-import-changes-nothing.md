# After a lost import, a later `rollback` restored the generation that it should withdraw

Found by a model that tested the recent fixes. A site lost its disk just after a `publish`, learning continued, and the site rebooted.
`rollback` then exited with 0, and towers kept the weights of the next learned generation. A second recovery had the same effect.

**Cause.** The stage of a lost import counted as open while the released generation was the first after a skip of numbers. The import
stays listed until an operator's model command, so every later skip opened its stage again. A retained import counted as open for as long, also if
the core refused to repeat it.

**Fix.** The recovery that interrupts an import records the generation that it releases instead. The stage is open only while that one is
released. A further recovery passes this on only if it continues from that generation.

**Cost.** One field with a default in the state and in the release's recovery record.

**Test.** The two tests named `test_stage_of_a_*` in `tests/core/recovery/test_command_survival.py`.
