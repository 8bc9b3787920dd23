# A kept decision type was recalibrated for costs that had not changed

Found by a model that tested imported models. Interference had costs that were published without calibration rows. A later `publish`
of handoff was refused for its 50 interference rows, and with 1,000 it changed interference's confidences by up to 0.6.

**Cause.** Calibration compared the costs with those in the gate's deferral rule, which only a calibration writes.

**Fix.** It compares them with the released schema. A change of one type's costs now also keeps the other type.

**Cost.** None.

**Test.** `test_kept_type_is_not_recalibrated_for_costs_that_are_already_released` in `tests/model/test_served_actions.py`.
