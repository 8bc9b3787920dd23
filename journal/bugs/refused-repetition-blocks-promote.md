# A refused repetition of a held import blocked `promote`, and a rejected round skipped the trusted rows

Found by a model testing releases, before 0.6.0. After the loss of the core's disk, and of the trusted rows with it, the core refused to commit a held
import again. The rollout stayed `restarting`, and `promote` never returned. And `rollback --to` released a round that had failed on the trusted rows.

**Cause.** The importer remembers a refusal by request ID, which did not depend on the rows. `has_served` knew only the verdict `withheld`.

**Fix.** The ID has the sequence of the last command on the trusted rows, and `promote` exits with the refusal. A `rejected` generation has served only
if a later manifest replaces it.

**Rejected.** Dropping the refused import. The operator's command was confirmed, and lost rows say nothing about its models.

**Cost.** A rollback to a generation that only canaries served before its rejection must pass on the trusted rows too.

**Tests.** `tests/core/release/test_admission.py`.
