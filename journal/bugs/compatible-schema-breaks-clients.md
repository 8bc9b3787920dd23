# A schema that was accepted as compatible failed every request

Found by a model that tested the clients. `publish` accepted fewer features, a removed input and a longer history, and
unchanged clients then got errors.

**Cause.** The check had its own copy of the tower's rules, and the two disagreed.

**Fix.** The check builds the longest, the shortest and the flat request of the released schema, runs them through
`assemble_rows` under both schemas, and compares where each value arrives. A tower now accepts a shorter first axis of a
shaped input, as it already did for the same values sent flat.

**Cost.** Removing a feature or an input needs `--allow-breaking-schema`.

**Test.** `tests/model/test_schema_change.py`. One case of `test_change_that_breaks_clients_is_detected` expected a
removed input to be compatible; it now expects the refusal.
