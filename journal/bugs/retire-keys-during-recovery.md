# `retire-keys` on a recovering core retired the key after generation 0

Found by models that tested the guards and the operator's commands. The core had lost its disk and awaited a hub. After
`retire-keys`, it never recovered, backups were refused, and restarted towers were `not_ready`.

**Cause.** The command took the retired key's limits from the core's status, and read a missing release as (0, 0). An old disk
would have given too low a limit as well.

**Fix.** The command is refused while commits are suspended, and if the core has no release although the directory has published.
`--force` overrides neither.

**Cost.** The rotation ends only after the recovery. A retirement that an earlier release made at generation 0 is not repaired.

**Test.** `test_keys_are_not_retired_while_the_core_may_lack_generations` in tests/admin/test_push_checks.py.
