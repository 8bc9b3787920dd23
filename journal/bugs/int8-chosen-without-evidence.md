# int8 changed 40% of the actions while `publish` reported none

Found by models that tested imported models, after a publication of the other decision type, and of an export without rows.

**Cause.** A decision type without rows was skipped, the others were averaged, and standard normal rows stood in for bit/s.

**Fix.** Each decision type that depends on a reduced layer must pass, on its real rows or on rows with the stored quantiles or
scaling. A kept type keeps its precision.

**Cost.** An ONNX file without `--calibration-rows` stays float32 unless a precision is given. A new type beside a kept float32
network does too, because a model has one precision.

**Test.** The last four tests of `tests/model/test_hardware.py`.
