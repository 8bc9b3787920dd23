# One decision type's model failed the other's requests and dropped its outcomes

Found by a model that tested imported models. After a handoff model with a cell table was published, all interference requests
failed. A handoff model that computed 0/0 on interference rows kept all of those from learning.

**Cause.** A failed value check set all logits to NaN, and the row filter dropped a row with NaN in any head. The softmax also
padded a shorter head with the other head's first logit.

**Fix.** Each check fails only the heads that depend on it. The built-in trainer substitutes finite values, which have a gradient
of 0, so the filter reads only the row's own head.

**Cost.** One more pass over each intermediate value in training. A trainer plug-in still gets no such row, and an operator that
fails without a check still fails both heads.

**Test.** `test_undefined_head_affects_neither_the_answers_nor_the_training_of_the_other` in `tests/model/test_served_actions.py`.
