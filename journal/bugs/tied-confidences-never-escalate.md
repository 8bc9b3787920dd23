# A tree with many features never escalated

Found by a model that tested imported models. A tree of depth 3 on 320 values got a gate that escalated none of its calibration rows.

**Cause.** The threshold was an observed confidence, and rows escalate only below it. More than 5% of the rows shared the
lowest one. A scorer separates such rows, but was not fitted above 256 columns, or to integer columns.

**Fix.** If the share misses `escalation_share` by more than a fifth, a scorer is fitted to all columns, and one that reaches
the share is preferred. Rows that remain tied escalate together if that is nearer to the share.

**Cost.** Such a gate adds 4 bytes per column to each manifest. Identical rows cannot be separated, so the share can then be
anything from 0 to twice the setting.

**Test.** `test_tree_with_few_distinct_confidences_escalates_its_share` in `tests/model/onnx/test_probe.py`.
