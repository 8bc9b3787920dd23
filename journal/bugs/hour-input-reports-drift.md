# An hour-of-day input drifted at midnight

Found by a model testing the tower. `input_drift` lasted from midnight until the afternoon.

**Cause.** The step from 23 to 0 was compared with the tower's own past, which then kept 23.

**Fix.** A value that all rows share, and shared before, may step within the calibration rows' range.

**Cost.** A constant that changes to another plausible constant is no longer found. Without calibration rows, the false alarm
remains.

**Test.** `test_hour_of_the_day_may_step_within_the_range_of_the_calibration_rows`.
