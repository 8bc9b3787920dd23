# Commands built on the status of a recovering core

Found by models that tested the operator's tools. During a recovery, `publish` undid a confirmed import or dropped learned weights, `validation set` stored rows
without their schema, and `validation show` denied a confirmed set.

**Cause.** `status` describes a recovering core's empty or old state, and these commands took it for the truth. Each handler had to remember its own check.

**Fix.** `OperatorGate` refuses every operator's call but `status`, `exclude` and the upload of `restore` until the core has recovered. Commands read the
release through `get_current_status`, which waits. A site also counts as suspended from the read that shows lost commits, not from the recovery's next step.

**Cost.** These commands wait for a recovery, and fail after 30 s. Any refused call, even `generations`, now starts a new fleet's 10 s wait for its last hub machines.

**Test.** `tests/core/recovery/test_unread_state.py`.
