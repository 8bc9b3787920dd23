# The state outgrew etcd's request limit

Found by a model that tested the core. With 255 classes and 256 retained generations, no command committed any more.

**Cause.** Each record has four scores with two counts for each class, and a swap sends the state twice.

**Fix.** Beyond the newest 128 KiB of records, the counts of all classes are summed and the reason is shortened. A blob
for the records was rejected: every verdict would then need a replication before its commit.

**Cost.** Those older generations show no recall by class.

**Test.** `tests/core/folding/test_branch_limit.py`:
`test_state_with_the_most_records_and_classes_keeps_its_accuracies_within_the_limit_of_etcd`.
