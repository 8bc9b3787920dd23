# Smaller faults in storing and serving settings

Found by models that read the code. They were not reproduced on daemons.

**Cause.** `settings_not_stored` was never retried, so a restart after a short disk fault lost the settings. The witness answered
hubs' calls for settings. A changed `http_host` or `http_port` raised no `restart_required`. `fleet migrate` left the hub machines
and core nodes of an earlier `init` without a persistent watermark.

**Fix.** A node repeats a failed write with each settings poll. The witness refuses hubs; operators still call it, because a push
needs a majority of the core nodes. Both settings raise the condition. `fleet migrate` adds the default `watermark_directory`.

**Cost.** A node that moves to a persistent watermark starts once without one. The command of 0.1.0 cannot read a migrated fleet
file.

**Test.** `test_settings_are_stored_once_the_directory_is_writable_again` in tests/settings/test_trust.py,
`test_a_core_node_refuses_a_concurrent_push_and_the_witness_refuses_hubs` in tests/settings/test_push.py, and
`test_migration_gives_cores_and_hub_machines_a_watermark_directory` in tests/admin/test_deployment.py.
