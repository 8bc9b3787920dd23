# A shadow or a held import reached all towers unchecked

Found by a model testing releases. `promote` released a pair that `publish` had just refused on new trusted rows, and a hub model that the core had
rolled back. It also worked during a pause. `rollback --to` a shadow skipped the deferred validation.

**Cause.** Each command built its own path to a release, and `promote` set `skip_validation`.

**Fix.** All pass `Admission.admit_models` on the snapshot that they replace. The provenance states on which trusted rows an import passed, so a
recovery keeps that fact, and unchanged rows are not evaluated again. The parts that a shadow has kept follow from its origins. An unvalidated shadow
is an inactive validation.

A first version also checked the kept parts of held imports. It refused every `promote` after a recovery, because a repeated import keeps the origins
of its first number, which the recovery's rollback discards.

**Cost.** One field in a manifest. `promote` of a shadow takes as long as a validation. A rollback to a `withheld` generation can be refused. An
archived shadow whose record has expired counts as served.

**Tests.** `tests/core/release/test_admission.py` and `test_command_sequences.py`.
