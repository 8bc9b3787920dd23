# A hub that lacked one manifest reported no release, and confirmed commands were lost

Found on daemons by a model that tested disk faults. A hub's disks were full during an import and a rollback, and were then freed. `rollback` and `pause` exited with 0.
Later the hub's machines restarted while the core had an old disk. The core released the rolled-back models again, and was not paused.

**Cause.** A machine repeated a failed write of its release, but not that of a manifest. At its next start, it could not adopt the release without that manifest, and told
the core that it had none. A corrupt manifest has the same effect, and so has one that was pruned while a newer release could not be written.

**Fix.** A machine repeats failed manifest writes before each poll of the core, and confirms a release only once none is left. It also reports a stored release that it
cannot adopt, as unsaved, and replaces that file with no older release.

**Cost.** A command stays unconfirmed while the disks of two machines take the release but refuse a manifest.

**Test.** `tests/core/recovery/test_missing_hub_manifests.py`.
