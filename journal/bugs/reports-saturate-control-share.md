# On the smallest core budget, reports made a running hub count as down

Found by a model testing the system's limits. With 150 towers on 3 Mbps and one machine down, 8 of 20 `status` calls showed an outage,
while the link was at 1 to 4% of its budget.

## Cause

Control calls had a tenth of a machine's share, and could not use the idle share of transfers. A round of reports took longer than the timeout of a node.

## Fix

A control call is paid from the bucket of transfers if its own lacks the tokens.

## Cost

Reports slow a concurrent download by their own size. They pause for a report interval after each round, so they cannot stop it.

## Test

`test_reports_of_a_large_hub_fit_the_smallest_core_budget`.
