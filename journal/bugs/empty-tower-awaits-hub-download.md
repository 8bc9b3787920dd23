# An empty tower waited although its hub served its last generation

Found by a model that followed leads from the code. The hub had learned a release but lacked its hub model, and a tower
with an empty disk stayed `not_ready`.

**Cause.** A tower's only targets came from the releases that its process had seen.

**Fix.** A tower that runs nothing, and has no ready target, takes its lower bound or the rollback target if the hub
serves it. The manifests up to the release must show that no rollback followed it. The target's download goes first, so
the latest generation is not delayed.

**Cost.** One more download in that case.

**Test.** The first two tests in `tests/tower/generations/test_degraded_hub.py`.
