# A core that grew to three nodes dropped the generations of its first site

Found by a model that tested the core. The first site was down for 25 s before the recovery committed. Its pinned generation was then lost, although no disk was.

**Cause.** The recovery took a blob for lost once any core node had answered, and the empty witness did. The same held for the state's list of manifests, whose
absence made the core recover as from empty disks.

**Fix.** A blob of the core's own state is lost only if every core node lacks it, as outside a recovery.

**Cost.** Such a recovery waits for the third node, or for a replacement with an empty disk.

**Test.** `test_growing_core_waits_for_the_only_node_that_holds_its_generations` in `tests/core/recovery/test_regrown_core.py`.
