# `generations` sometimes listed no released row, and no old pin

Seen twice by a model that tested the core; the pin was found by reading.

**Cause.** The rows and the release came from two calls, with a commit between them. The command made one query, for at
most 256 rows.

**Fix.** It repeats both calls until the rows include the release's head. It pages through the rows, and
`--limit` reaches every listed generation.

**Cost.** One more call.

**Test.** `tests/cli/test_generations.py`.
