# One tower's report disabled every push

Found by a model that tested the guards. A report with settings version 2^48 made the next push write an invalid `fleet.toml`,
also the push that revoked the tower.

**Cause.** The next version was one above the highest in telemetry, which nobody signs.

**Fix.** The next version follows the directory's own, which must not be behind the core's signed one. Telemetry was there for a
restored core, which now gets signed packages back from the hubs. A core node's unsigned claim counts only if no node offers a
signed package.

**Cost.** None.

**Test.** `test_a_reported_version_is_never_adopted` in tests/admin/test_push_checks.py.
