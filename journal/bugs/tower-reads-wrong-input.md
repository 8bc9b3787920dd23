# A tower model read the wrong input

Found by a model that tested imported models. The hub model had the inputs `current[16]` and `history[4, 4]`. A scikit-learn
tower model that was trained on `current` got `history`, and half of its actions were wrong.

**Cause.** For a model's only input, a flattened match took precedence over every other match. Another tester showed that a
match by name was also discarded if its rank differed, so `history[8]` was fed from `current`.

**Fix.** A matching name decides, and its shape must fit. Otherwise every input that can supply the values is a candidate, and more than one
is refused. Preferring the exact shape was rejected, because it would silently rewire a model that does read the history.

**Cost.** Such a model must be exported with the name of its input.

**Test.** `test_only_input_of_a_model_is_wired_by_its_name_or_its_one_match` and
`test_input_is_never_fed_from_another_than_the_one_of_its_name` in `tests/model/format/test_declarations.py`.
