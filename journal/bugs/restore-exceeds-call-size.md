# A backup with many tensors could not be restored

Found by a model that tested the operator's tools. A network of 98 tensors with 32 retained generations has 3,489 blobs. With two sites
and `core_core_budget_mbps = 20`, each `restore` exited 2: "core.pin.v1 needs 527444 bytes; the link budget allows 434320 for one call".

**Cause.** The leader listed all blobs of a proposal in one call, and the peer all missing ones in its response. A call carries six chunks.
Commits, queued imports and recoveries use the same call. The operator's request also lists all blobs, and was limited to 4 MiB, or about 58,000 blobs.

**Fix.** A proposal with more blobs than one call can list goes in parts, with `core.pin_part.v1`. The peer adds a part only at the end
of those that it has, and reports missing blobs only once it has pinned all. So the last call still confirms every blob, also after a
restart of the peer, and the next step of a restore resumes the list. Independent proposals would not do: a node pins only 16.
An operator's request may have 64 MiB, which is the limit of the index that `backup` receives.

**Cost.** One new call between core nodes. A proposal of more than 2,048 blobs (more above 26 Mbps) needs one upgraded peer, which the
upgrade order provides.

**Test.** `tests/core/store/test_large_proposals.py`, and `test_only_an_operator_may_send_a_backup_index_above_the_limit_of_a_node`.
