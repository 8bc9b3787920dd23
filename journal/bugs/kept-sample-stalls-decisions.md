# Keeping the outcome sample stalled decisions

Found by a model testing the tower, before any release had the code. With the defaults, an import delayed a local decision by
26 ms and a reload by 17 ms. With a `max_outcome_rows` of 400,000, both took over 300 ms.

**Cause.** The merge of two samples imported `numpy.random` on the event loop, which takes 11 ms and 3 MB. It also shuffled and
copied every row three times, even for an import that changed nothing about them.

**Fix.** An import with the same schema leaves the reservoir as it is. A merge gives each sample its proportional share with random
rounding, which needs no `numpy.random`, and shuffles only a sample that loses rows.

**Left open.** A reload, and an import that changes the schema, still copy the sample in one step: 42 ms for 17 MB in a reload.
Slices would need a second reservoir in the new process, because a slice is too small a sample to merge.

**Test.** `test_import_with_the_same_schema_copies_no_outcome`, `test_merge_does_not_import_numpy_random`.
