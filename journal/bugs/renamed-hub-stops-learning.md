# A pushed change of a hub's ID stopped its learning and its revocations

Found by a model that tested the operator's commands. The push exited with 0. The core then refused the hub's batches, and no later
push reached the hub.

**Cause.** A hub machine refuses the settings of another hub, and the command took the new ID for a new member with nothing to revert.

**Fix.** A push compares the file with the running fleet, and refuses to give a node another role or a machine another hub.

**Cost.** A hub cannot be renamed; its replacement needs new machine IDs.

**Test.** `test_a_hub_cannot_be_renamed` in tests/admin/test_push_checks.py.
