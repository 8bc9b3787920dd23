# `rollback --to` released another deployment's archived models

Found by a model that tested the core. The core signed them as a new generation.

**Cause.** It compared the archived manifest only with the hash in its file name.

**Fix.** It verifies the signature and the number.

**Cost.** None.

**Test.** `tests/core/release/test_rollback_ancestry.py`: `test_archived_generation_of_another_deployment_is_refused`.
