# A recovering core read manifests without pacing

Found by a model that read the recovery. For each generation that a hub reported, the core asked for 64 manifests at
once, which could exceed a small hub budget.

**Cause.** Hub machines divide their uplink's budget among themselves, and the core paces its own reads. It did so only
for blobs.

**Fix.** The core waits after each list of manifests, at the rate that it uses for blobs.

**Cost.** About 0.05 s for each list at the default 100 Mbps, and 5 s at 1 Mbps.

**Test.** `tests/core/recovery/test_manifest_pacing.py`.
