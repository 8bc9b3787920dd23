# A rebooted tower served an older generation

Found by a model that recorded clients under faults. A tower and its hub started from old disks, without watermarks and
without the core, and the tower served generation 1 after generation 2.

**Cause.** Without two current records and without the core, the tower trusted three records from the machines' data
disks. That tolerated one old disk, not a restore of all of them.

**Fix.** The rule is deleted, and with it the records on the data disks. A tower's watermark was not moved to its data
disk, because one restored image would then go backwards.

**Cost.** A tower stays `not_ready` if it and two machines of its hub have lost their watermarks while the core is
unreachable. Hub machines from `init` keep theirs across a reboot.
No rule can avoid that wait: the nodes then hold exactly the files that a restore of all disks would give them.

The same wait at first followed a power loss within about 3 s of a tower's first activation, because a forwarded record
is not current until the tower polls that machine. A model that reviewed the tests found that a new 5 s sleep hid this.
Trusting the forwarded record is unsafe, since a paused peer can deliver it after later activations. A tower that serves
nothing yet now writes to each responsive machine itself before it activates. That costs one more round trip, or 1 s if
a machine has just failed, and nothing on later activations.

**Test.** `test_a_tower_waits_for_the_core_if_it_and_its_hub_have_old_disks_and_no_watermarks`. Three tests in that file
expected the deleted rule to serve; they now keep the hub's watermarks or expect the wait. The regional power loss test has its
original timing, and its original form without any watermark is expected to fail.
