# After an upgrade, `revoke` from an old `authority/` missed the node's certificate

Found by a model that tested the upgrade. Release 0.3.0 had pushed a renewal, and the directory had the current `fleet.toml` with an older
`authority/`. `pull` adopted nothing, `revoke --push` exited with 0, and the hub kept serving the tower.

**Cause.** The settings of 0.3.0 have no push ID, so an equal version counted as proof that the directory was current.

**Fix.** If the newest settings have no push ID, `push` reads the packages from the upgraded core nodes, and is refused if they hold a
certificate without a record. `pull` then adopts those certificates. If the fleet file is ahead of the core, `pull` keeps that file.

**Cost.** The first push after the upgrade reads every package once.

That left two gaps, which [group serials](revoke-misses-unrecorded-certificates.md) closed.

**Test.** `test_an_old_authority_is_detected_in_settings_without_a_push_id` in tests/admin/test_old_directory_certificates.py.
