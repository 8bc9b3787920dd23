# An export that was no better than a constant was served

A known limit, which a model that tested imported models showed on daemons. onnxmltools exports LightGBM's `rf` mode wrongly.
`publish` had 2,000 labelled rows on which the file always chose one class, and did not look at the result.

**Fix.** Each model must beat the best constant on the calibration rows by two standard errors, in log loss or in mean recall.
Neither measure suffices alone: class weights make the log loss poor, and a model for a rare class may never choose it.
Accuracy fails for both. The log loss is that of the file's own probabilities: with a fitted temperature, this export
beat the constant although it never chose the other class. `--skip-validation` omits the test.

**Cost.** A very weak model needs more rows or that option. Without labelled rows, or if the faulty file is better than a
constant, `publish` still cannot know the framework's answers.

**Failed attempt.** A model that tested the fix found that a correct model of a 1% class was refused for 7 of 8 files of 400 rows. In
200 simulated draws each, a model with an AUC of 0.9 was refused in 30% with 10 rare rows, 2.5% with 20 and none with 50. The
test now needs 50 rows outside the commonest label. A model with an AUC of 0.76 is then still refused in 6.5% of the draws.

**Without rows.** The exporter divides the forest's probability of class 1 by a constant 100, whatever the number of trees. No classifier means that, so the
import now refuses those nodes and names the cause. A faulty export without such a signature equals the correct export of another model.

**Test.** `test_faulty_export_of_a_lightgbm_forest_is_refused_without_rows` and `test_faulty_export_that_is_no_better_than_a_constant_is_refused` in `tests/model/onnx/test_probe.py`.
`test_faulty_export_that_is_better_than_a_constant_is_refused` is expected to fail. No fix is possible: that file is also the
correct export of a model that ignores one feature.
