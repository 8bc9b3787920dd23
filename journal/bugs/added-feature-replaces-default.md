# An added feature replaced an existing default

Found by a model that tested the clients. A declared default of -3 became the calibration mean, and 51 of 200 actions of
an unchanged client differed.

**Cause.** Defaults were inherited only for an unchanged shape, and every value that old clients may omit then got its
mean.

**Fix.** `add_missing_defaults` takes the released default for each existing value, and the mean only for new ones.

**Cost.** None.

**Test.** `test_added_feature_keeps_the_existing_defaults`.
