# Costs of 128 classes took eight times the reported CPU

Found by a model that tested imported models. The tower missed deadlines below the rate that `publish` had promised.

**Cause.** The gate multiplied the cost matrix in Python for each row.

**Fix.** Above 8 classes it is one NumPy product.

**Cost.** None. `publish` still does not time the gate.

**Test.** `test_costs_of_many_classes_are_not_multiplied_in_python`.
