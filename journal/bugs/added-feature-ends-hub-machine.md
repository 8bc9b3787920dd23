# An import with another feature count ended a hub machine

Found by a model that tested the fix of [drift in screening](screening-refuses-drift.md), which caused it. One tower's
samples were outliers when the operator published a model with one more feature. Its next upload failed on each machine, and
a machine that repaired its copy of that delta exited.

**Cause.** The tower's first outlier was compared with samples of the new width, which raised `ValueError`. Nothing caught an
error of screening in a repair.

**Fix.** After a change of width, a faulty tower's new sample replaces its first outlier, so it stays refused. A single earlier
outlier is forgotten. Any error in screening is logged as `screening_failed`, and refuses nothing.

**Cost.** A tower that becomes faulty in the period before such an import gets one more delta accepted. A delta whose screening
fails is checked only by the core.

**Test.** `test_faulty_tower_is_refused_after_the_feature_count_changes` and
`test_error_in_screening_stops_neither_an_upload_nor_a_repair`.
