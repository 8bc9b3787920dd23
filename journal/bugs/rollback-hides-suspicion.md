# `rollback` restored a suspect generation without saying so

Found by a model that tested [suspect imports](suspect-import-called-healthy.md). Every earlier generation was suspect, as when the first import is. `rollback`
reported success, and the towers kept the contradicted hub model.

**Cause.** The default target is the best retained generation, however bad, and the command printed only its number. The same held for `--to`, for a rollback
that ends a canary of a suspect generation, and for a target that descends from a failure.

**Fix.** The command reads the suspicion and the failed ancestor of the new generation from the release, and prints both with the remedy.

**Rejected.** Refusing such a rollback. No better generation exists, and the rollback still withdraws a bad learned round or a later import. One tower's labels
make an import suspect, so a refusal would let one tower block the default rollback.

**Cost.** One more query, and two more keys in the JSON result.

**Test.** `tests/cli/test_rollback.py`.
