# One of two towers could hide a worse import

Found by a model that fixed the validation of imports. If the recent rows came from two towers, and one of them favored the import, it passed
however bad it was on the rows of the other.

**Cause.** The rule that no single tower decides drops the two extreme towers, which left no rows.

**Fix.** Without a third tower, nothing shows which of the two is wrong, so the core takes the safe side. It refuses the import if
its loss exceeds the limit by two standard errors on at least 100 rows of either tower.

**Cost.** One of two towers can get a good import refused. The message says so, and `--skip-validation` overrides it. The deferred
validation, whose failure is a rollback, still needs both towers.

**Test.** `test_one_of_two_towers_cannot_hide_a_worse_import`.
