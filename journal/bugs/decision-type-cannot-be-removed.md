# The documented removal of a decision type always failed

Found by a model that followed the documentation. Only `--skip-validation` worked, which omits every other check too.

**Cause.** The core refuses a pair that lacks an output, and never learned of `--allow-breaking-schema`.

**Fix.** `PublishRequest.removed_types` names the types that the operator removes. The core still refuses the lack of any other.

**Cost.** One appended field. A core of 0.5.0 ignores it and refuses as before.

**Test.** `test_decision_type_can_be_removed_only_on_purpose` in `tests/model/test_served_actions.py`.
