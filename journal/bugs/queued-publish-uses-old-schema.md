# A waiting import undid the schema of the one before it

Found by a model that tested the clients. A publish during another import's trial dropped that import's action costs,
which changed 137 of 300 actions, or removed its new class without a refusal.

**Cause.** `publish` inherits from, and checks against, the schema that is released when it starts. The core committed
the pair later, on top of another one.

**Fix.** The request names that schema by its hash. The core refuses the pair if the released schema has changed, unless
the pair already has it. Inheriting in the core instead would change the models after their calibration.

**Cost.** Such a publish must be repeated.

**Test.** `tests/core/release/test_base_schema.py`.
