# `fleet pull` kept the file `unpublished`

Found by a model that tested the operator's tools. A copy of the deployment directory from before the first `publish` was
updated with `pull`. The core's machine was replaced while the hub's uplink was down, and `publish` from that copy
committed a second generation 1.

**Cause.** Only the copy that published deleted the file, which lets an empty core create generation 1 without asking
the hubs.

**Fix.** `pull` deletes the file once the core has answered, even if there is nothing to pull: an empty core is no proof that nothing was
published. The first fix deleted it before any call, so a `pull` that reached no core changed the directory too.

**Cost.** In a new fleet, the first `publish` from a pulled copy waits for the hubs.

**Test.** `tests/admin/test_push_checks.py`
