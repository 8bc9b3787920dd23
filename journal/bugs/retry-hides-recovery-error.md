# A repeated recovery attempt hid the error of the last one

Found when a changed message shifted the schedule of `test_clock_that_repeats_at_each_boot_issues_no_number_twice`. Without that change, one of 20 other seeds failed too.
A command timed out with "comparing the core's generations", and did not say that the clocks must be set.

**Cause.** Each attempt replaced the reason for the suspension. A call that arrived during one got no cause.

**Fix.** The reason includes the last attempt's error until the recovery ends.

**Cost.** None.

**Test.** `tests/core/recovery/test_suspension_reason.py`.
