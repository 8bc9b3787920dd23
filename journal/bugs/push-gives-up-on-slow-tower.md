# A push gave up on a tower with a small budget

A model that tested the operator's commands saw a tower apply settings 30 s after their revert, and towers at 0.16 to 0.3 Mbps revert for lack of
contact. On daemons at 0.16 Mbps, with saturating escalations and a model download, a push failed after 41 s. The tower applied its settings after 96 s.

**Cause.** The tower's request waits behind the three chunks that a download has requested, at the 10% share of sync. The command allowed only the
trial's duration. A revert for lack of contact was not reproduced. By the code, it follows when the tower's poll then waits as long for the reverting version.

**Fix.** The command allows four chunks at that share of the smallest budget, if that is longer. Fetching settings as a control call was rejected:
a package of up to 256 KiB would hold up releases.

**Cost.** A bad push is reverted later on small budgets. At 2 Mbps, the allowance is 11 s, which is below the default trial. A link that is slower than
its budget, or an oversubscribed access link, can still fail a push.

**Test.** `test_a_push_waits_for_a_tower_that_fetches_its_settings_behind_a_download_on_a_small_budget` in tests/admin/test_push_checks.py.
