# Calibration doubled the handoffs of an ordinary model

Found by a model that tested imported models. With action costs and a 10% class, `publish` and the core raised a LightGBM model's
handoffs from 24% to over 50%, and its cost by a fifth.

**Cause.** The bias that an overconfident model lacks was taken for class weights, and the temperature was chosen by log loss
alone.

**Fix.** Weights need a shift in the model's own probabilities too, and no temperature or hub weight may raise the declared cost
([class-weights.md](../class-weights.md)).

**Cost.** An overconfident model can keep a higher log loss. Stored generations keep their weights until the next import.

**Test.** The tests of an overconfident model in `tests/model/test_served_actions.py`, and `tests/model/test_invariants.py`.
