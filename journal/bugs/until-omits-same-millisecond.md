# `decisions --until` omitted earlier decisions

Found by a model testing the tower. A decision less than a millisecond before the limit was missing.

**Cause.** Both times were truncated, and the limit is excluded.

**Fix.** The limit is rounded up.

**Cost.** The result can include later decisions of that millisecond.

**Test.** `test_until_includes_the_earlier_decisions_of_its_millisecond`.
