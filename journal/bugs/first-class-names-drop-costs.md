# Naming the classes dropped their action costs

Found by a model that tested the clients. Publishing the same files with `classes` changed 134 of 300 actions.

**Cause.** Inheritance treated the names `0` and `1` as other classes, while the compatibility check treated them as the
same.

**Fix.** Both use `_keeps_class_indices`.

**Cost.** None.

**Test.** `test_first_class_names_keep_the_action_costs`.
