# A machine behind a one-way partition blocked its hub's activations

Found by a model that recorded clients under faults. One machine answered calls while its own were dropped. Towers
waited for it without a limit.

**Cause.** Only the machine itself set `is_lagging`, from its own polls of its peers. Without those it never learned
that it was behind.

**Fix.** Each machine keeps the `load_timeout_s` deadline for all three machines.

**Cost.** None.

**Test.** `test_towers_wait_only_for_the_load_timeout_for_a_machine_whose_own_calls_are_dropped`.
