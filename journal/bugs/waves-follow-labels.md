# Votes were counted over the wrong towers

Found by a model testing releases. A wave that repeated a selector was outvoted by the earlier one. After the last `promote`, the wrong labels or the
death of the one remaining tower rolled back the fleet.

**Cause.** The waves were derived from the current labels, and a stage of one tower needed only one vote.

**Fix.** The rollout stores the filter of the earlier waves, and 100 short hashes for each wave's own vote. If a wave has one tower with traffic, nine
of the earlier waves vote with it.

**Rejected.** One filter for each wave: up to 90 kB in every release of 30,000 towers.

**Cost.** Up to 21 kB more in a release, and 500 bytes for each wave. A fault of only the one tower of a later wave rejects nothing.

**Tests.** `tests/core/release/test_waves.py` and `test_command_sequences.py`.
