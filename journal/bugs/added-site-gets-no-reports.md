# A site that was added to the core got no reports

Found by two models that tested the core and the operator's tools. After one site grew to two and the first failed, the new leader
saw no hub or tower, and a weak import stayed released.

## Cause

A hub machine created its report tasks once, for the sites of its start. A removed site also stayed unreachable for good, so that
the machine refused the towers' reports.

## Fix

`run_for_each_site` starts and cancels the tasks as the fleet file changes.

## Cost

None.

## Test

`test_hub_reports_follow_the_sites_of_the_fleet_file`.
