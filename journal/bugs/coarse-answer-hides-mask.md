# A coarse answer lost the hub model's mask

Listed by a model that fixed masked classes. With over 8 classes on a full link, a class that only the hub model masked could be the action of an escalated row.

**Cause.** Each code of a short answer stood for the middle of its step, so none stood for 0.

**Fix.** The hub rounds up, so only a probability of 0 has the code 0, and the tower decodes it as 0.

**Cost.** One more NumPy call on each side, for such answers only. The error stays below 0.004 for 9 to 255 classes. Between a node of 0.5.0 and a new one,
the codes are one step apart, and the error of 8-bit answers reached 0.019 with 255 classes. A new tower also takes an old hub's code 0, any probability
below 0.00002, for a mask, so hubs are upgraded first.

**Test.** `test_short_answer_has_a_probability_of_0_only_for_a_masked_class` in `tests/model/format/test_coarse_rows.py`.
