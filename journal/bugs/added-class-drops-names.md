# An added class dropped the class names and action costs

Found by a model that tested the clients. After a publish with a third class and no schema file, `action_name` was `1`
instead of `move`, and outcomes with names were discarded or refused.

**Cause.** Names and costs were inherited only for an equal class count, and the check compared names only if both
schemas had some.

**Fix.** The check passes the old class names through `ClientSchema.map_labels`, as a tower does, and requires costs if
the old schema had them. Naming the new class after its index was rejected: a client that already reports its real name
would lose those outcomes silently. The same rule applies to the names of an input's values.

**Cost.** Such a publish needs `--schema`.

**Test.** `tests/model/test_schema_change.py`.
