# A harmful temperature passed the cost test by chance

Found by a model that tested imported models. A tree of depth 12 with costs `[[0, 1], [10, 0]]` was published with 12 draws of 400
calibration rows. One draw raised its cost on new rows by 42%, and four by 6%. In one process, eight rounds of learning raised another tree's by 20%.

**Cause.** A temperature passed if its cost on the rows was not higher, however wide the sampling error. Each calibration tries six,
the core repeats that in every round, and only harm of two standard errors undoes one.

**Fix.** The increase plus two standard errors must also stay below 5% of the cost. A temperature that moves few actions passes as
before. All 12 draws are now within 1% of the tree's own cost, and the learned tree within 2%.

**Cost.** With action costs and few rows, a model more often keeps its temperature and its higher log loss.

**Test.** `test_temperature_from_few_rows_raises_no_cost_on_other_rows` in `tests/model/test_served_actions.py`.
