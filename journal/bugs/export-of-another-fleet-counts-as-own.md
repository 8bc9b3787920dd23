# Fleets that began with 0.4.3 took each other's exports for their own

Found by a model that read the source. `publish` compared the generation of another fleet's export with its own history, and refused it as stale.

**Cause.** An export named its fleet by the token of the first import, which 0.4.3 did not draw. A later token would be lost in a rollback, and
would make the fleet's own earlier exports, deltas and archives look foreign.

**Fix.** An export also names the deployment by its first signing key, which every operator's credentials hold and no rotation removes.

**Cost.** An export of 0.5.0 names none, and still counts as the fleet's own. That can refuse a file, but passes no stale one.

**Test.** `tests/cli/test_export_sources.py`.
