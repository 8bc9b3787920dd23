# A declared kind applied softmax twice to the other model

Found by a model that tested imported models. For a hub regressor, `publish` asked for `kind = "logits"`. That key also applied to
the tower model, which ended in a softmax, and 343 of 966 actions changed.

**Cause.** A declaration overruled the operators, and the message named `kind` for both models.

**Fix.** Messages name `hub_kind` for the hub model. `logits` is refused for an output whose operators and values both show
probabilities. A hub regressor whose values are all probabilities needs its own `hub_kind` to count as logits.

**Cost.** None for a correct declaration, apart from that last case.

**Test.** `test_kind_for_one_model_is_not_applied_to_the_probabilities_of_the_other` in `tests/model/format/test_declarations.py`.
