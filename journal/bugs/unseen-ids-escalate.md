# Unseen IDs could escalate most rows of a tree model

Found by a model that read the fix for tied confidences, and shown in a unit test.

**Cause.** That fix let a scorer read integer columns. It is linear, so an ID beyond those of the calibration rows gave the highest score, and
rows of every margin below the threshold escalated.

**Fix.** Such a scorer is used only if the float columns do not separate the ties, and its bias puts the threshold within 0.005 of
the tied margin. Scaling its scores down instead left too few distinct float32 confidences to reach the share.

**Cost.** Rows with unseen IDs and the tied margin can still all escalate, or none of them.

**Test.** `test_unseen_integers_escalate_only_rows_of_the_tied_confidence`.
