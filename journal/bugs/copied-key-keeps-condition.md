# `certificate_not_installed` stayed after the credentials were copied

Found by a model that tested the operator's commands. After `renew --new-key`, a push and the copy, `status` still asked for the copy.

**Cause.** The node evaluated the condition only when it stored settings.

**Fix.** While the condition is set, the node checks again with each settings poll.

**Cost.** None.

**Test.** `test_a_certificate_for_a_new_key_is_reported_and_not_installed` in tests/settings/test_store.py.
