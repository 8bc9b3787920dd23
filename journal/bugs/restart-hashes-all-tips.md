# After a restart, a hub machine and the core first hashed every branch tip

Found by a model that tested the core, on real daemons with throttled disks, after 12 imports. A hub answered no escalation for 55 s instead of 6 s after a power loss.
A rebooted site refused `rollback` for about 5 minutes instead of 64 s. The models had 4 MB; the rates stood for 2 GB at 500 and 125 MB/s.

**Cause.** A blob is hashed at its first use in each process. The hub's installer asked for the models of all manifests before it loaded any, and the core's recovery for those of all tips before its commit.

**Fix.** A hub machine that serves nothing first verifies and loads the release's generations, and then others up to the resident limit.
The recovery hashes the head, the generations in force and the pending folds. For the others it compares file sizes. The maintenance hashes and repairs those afterwards,
and starts another recovery if one in use is lost. Every load still verifies its model.

The changed timing exposed an older race: a machine that had just adopted a peer's release did not list that peer yet, and waited 4 s for an unreachable core. Just after a start, it now asks both peers.

**Left.** A core of three nodes that must rebuild its state, as after a reboot of all with a hub machine down, still hashes all retained generations, because it confirms them on a second node.

**Tests.** `tests/hub/generations/test_restart_order.py` and `tests/core/recovery/test_unhashed_tips.py`.
