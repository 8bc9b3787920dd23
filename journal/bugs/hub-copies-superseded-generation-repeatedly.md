# Hub machines copied two generations for ever, and deltas waited

Found by simulation seed 1 at `abd268b`. After a recovery of the core, one machine still served two superseded generations from before the jump of the numbers. Its
peers downloaded and deleted them in turn. Their inventories therefore never counted as complete, and the hub held its earlier deltas.

**Cause.** Only a generation's manifest shows that a stored one supersedes it. Garbage collection deleted that manifest with the generation, so the peer's copy counted as missing again.

**Fix.** A machine keeps the manifests of the generations that its peers store.

**Cost.** A few more manifests, with their tower specs and patches.

**Test.** `tests/hub/generations/test_peer_generations.py`.
