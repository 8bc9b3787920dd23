# One of two towers could pass a bad hub model

Found by a model that read the deferred validation. One tower's outcomes failed the hub model, a second tower reported that model's own answers,
and the validation ended as passed.

**Cause.** A failure needed two towers, and whatever did not fail passed once it had enough rows. The second tower therefore decided.

**Fix.** If the rows without the most favorable tower speak significantly against the model, the validation stays open until 100 rows of that decision type
have come from other towers than the two extreme ones. Those rows then decide it.

**Cost.** While two towers disagree, the validation repeats with each batch, for up to 64 generations.

**Test.** `test_one_of_two_towers_cannot_pass_a_bad_hub_model`.
