# Nodes confirmed settings that they did not apply

Found by models that tested towers and deltas. After a lower `hub_core_budget_mbps`, a hub downloaded nothing. A new
`tunnel_overhead_bytes` was not counted, so a 2 Mbps link carried 2.18. A shorter `delta_period_s` waited for the old
period.

**Cause.** Constructors copied the chunk size, the overhead and the handshake limit, and loops slept for a whole
interval. A core node's source of blobs had the same copy of the chunk size.

**Fix.** These values are read on use. `sleep_interval` scales the remainder of a wait to the new length; ending the
wait instead would give all towers one phase. `mtu_bytes` and `budget_per_direction` stay fixed, because fragments in
flight must keep fitting their buckets. They and `gpu_device` now raise `restart_required`.

**Cost.** A long wait wakes every 2 s. Any change in `[links]` empties the buckets of a core link.

**Test.** `test_download_follows_a_changed_chunk_size`, `test_long_lived_source_follows_a_lowered_budget`,
`test_new_tunnel_overhead_counts_toward_the_budget_without_a_restart`,
`test_raised_handshake_limit_applies_without_a_restart`, `tests/node/test_intervals.py`,
`tests/settings/test_start_up_settings.py`.
