# A waiting publish cancelled a confirmed import after a reboot

Found by a model testing releases. A `publish` waited for a trial while the core rebooted. It committed first, and the confirmed import never reached
the towers.

**Cause.** The importer saw no open stage between the recovery and the repetition of the interrupted import.

**Fix.** An import without `--skip-canary` waits while the core can repeat the interrupted one. A shadow run is refused while that has waves, because a
release has only one rollout.

**Cost.** A `publish` that is interrupted in those seconds is not queued.

**Tests.** `tests/core/release/test_admission.py`.
