# The first tower with traffic can fail a trial alone

A model that tested the replay saw a weak import rejected "on 1 of 1 towers" in a fleet of two, just after traffic had started. The second tower's report
had not arrived yet, so it counted as idle. This was not changed. Idle towers have no vote, or a weak import would stay released wherever only one tower has
traffic. A wait for the other reports would help only in the few seconds after the whole fleet leaves idleness, and would delay each such rollback.

This is open: the same order of reports rejects a healthy import on one faulty tower's vote, although [one tower never decides a trial that has
several](../docs/releases.md#checks). `test_first_tower_that_reports_traffic_in_an_idle_fleet_does_not_decide_a_trial` in
`tests/core/release/test_trials.py` is expected to fail if the other reports are one interval late.
