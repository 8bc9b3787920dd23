# A partial `publish` changed what it called kept

Found by a model that tested imported models. A hub file of `train` reverted the action costs, 400 rows removed the kept tower
model's class weights, and a kept int8 model left LiteRT.

**Cause.** Only exports lost their stored costs. Calibration started from empty gates, and made "no weights" final on any number
of rare rows. The replaced head was filled with a Gather, which LiteRT lacks.

**Fix.** The released costs and defaults replace those of any file. A kept model keeps its weights, temperature and fallback
model, and a kept decision type its gate. Weights are provisional below 100 rare rows. A slice replaces the Gather.

**Cost.** None measured.

**Test.** The tests of kept models, few rare rows and a trained hub file in `tests/model/test_served_actions.py`, and
`test_kept_decision_type_stays_on_litert`.
