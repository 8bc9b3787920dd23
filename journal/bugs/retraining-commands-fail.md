# The documented retraining failed

Found by models that followed the documentation. `train` refused an export with one decision type or with 36-bit cell IDs. After a
retraining, the operator's own rows files lacked the columns `features_0` and so on.

**Cause.** The export's schema file listed outputs without rows, and could describe only one float vector. `train` stored the
derived column names.

**Fix.** The file lists the outputs that have rows, and declares each input's `dtype` and `shape`, which also lets a history input
be retrained. Derived names count as none, also in a stored schema.

**Cost.** Two more keys in schema files.

**Test.** The tests of training and of derived names in `tests/cli/test_samples.py`.
