# The outage of one site multiplied the reports of the other

Found by a model that profiled the core. With 9,000 towers, reports took 35 to 40% of the surviving site's time instead of 5 to 15%.

**Cause.** A machine that cannot reach a site refuses its towers' reports, so that they move to one that can. With the site down, every tower moved at every report.
A tower that is new to a machine is forwarded in full.

**Fix.** A leader that has had no report from the other site for 2.5 intervals says so in its responses, and the machines that it answers keep their towers.

**Cost.** If only the link between the sites is down, and a machine has lost the follower too, the follower does not hear of that machine's towers.

**Test.** `test_towers_stay_with_their_machine_only_while_the_leader_has_lost_the_other_site` in `tests/telemetry/test_large_fleet.py`.
