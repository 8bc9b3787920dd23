# The first tower with traffic could fail a trial alone

A model that tested the replay saw a weak import rejected "on 1 of 1 towers" in a fleet of two, just after traffic had started. The same order of
reports rejected a healthy import on the vote of one faulty tower, or of the few whose hub reported first.

**Cause.** Idle towers have no vote, and a tower counted as idle on a report from before the traffic.

**Fix.** A connected tower of the trial counts as idle only on a report that arrives at least one report interval after the trial's first traffic.
Until then, a failure must also hold if all those towers vote against it; otherwise the stage is pending. Idle towers still have no vote afterwards, or a weak
import would stay released wherever only one tower has traffic.

**Cost.** If idle towers could outvote a failure, its rollback comes no earlier than one to two report intervals after the first traffic. It is up to five
if one of them disconnects in that time.

**Tests.** `test_first_tower_that_reports_traffic_in_an_idle_fleet_does_not_decide_a_trial` and
`test_first_towers_with_traffic_decide_a_trial_only_if_the_others_stay_idle` in `tests/core/release/test_trials.py`.
