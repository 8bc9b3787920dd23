# A restart confirmed settings that the node had reverted

Found by a model that tested the operator's commands. Hub machines reverted a wrong route to the core. After a rolling restart
they confirmed it, and no push could reach them.

**Cause.** The revert and the awaited roles were only in memory. A new process had no earlier contacts, so its trial awaited
nothing.

**Fix.** Both are stored with the settings. A hub machine also awaits the core if settings arrive from a LAN peer just after its
start, or while earlier ones cut it off.

A revert also restored the address of a machine that a missed version had replaced, and a tower's revert did so for any version.
Settings now name each machine's newest revoked certificate, which shows a replacement however many versions ago.

**Cost.** One more write for each trial. A machine that starts, and gets new settings from a peer while it cannot reach the core,
reverts them until it can.

**Test.** `test_a_restart_confirms_no_settings_that_cut_a_machine_off` and
`test_a_revert_keeps_the_address_of_a_machine_that_a_missed_version_replaced` in tests/settings/test_trust.py.
