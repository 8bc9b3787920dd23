# A tower could inflate its hub's report

Found by a model that read the telemetry; it was not seen on daemons.

**Cause.** Towers and hub machines share one report type. Its load reports have error texts of any length, and a hub machine forwarded a tower's
to the core in one message with those of all other towers.

**Fix.** The hub machine drops that field of a tower's report. The other texts of a report have limits.

**Cost.** None.

**Test.** `test_hub_does_not_forward_the_load_reports_of_a_tower`.
