# A rebooted tower served an older generation

Found by a model that recorded clients under faults. A tower and its hub started from old disks, without watermarks and
without the core, and the tower served generation 1 after generation 2.

**Cause.** Without two current records and without the core, the tower trusted three records from the machines' data
disks. That tolerated one old disk, not a restore of all of them.

**Fix.** The rule is deleted, and with it the records on the data disks. A tower's watermark was not moved to its data
disk, because one restored image would then go backwards.

**Cost.** A tower stays `not_ready` if it and two machines of its hub have lost their watermarks while the core is
unreachable. Hub machines from `init` keep theirs across a reboot.
The same wait follows a reboot within about 3 s of a tower's first activation, before it has polled two machines.

**Test.** `test_a_tower_waits_for_the_core_if_it_and_its_hub_have_old_disks_and_no_watermarks`. Three tests in that file
expected the deleted rule to serve; they now keep the hub's watermarks or expect the wait.
