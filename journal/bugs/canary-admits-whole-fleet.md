# A canary reached the whole fleet

Found by a model that recorded clients. After an outage, a small hub returned first, and 25 of 25 towers served an import in its
`canary` stage.

## Cause

To add the one tower that reported, the core raised the rank limit past every tower before it. The limits counted only towers that
report.

## Fix

The rank limit never admits more than `compute_canary_limit` towers.

## Cost

If all of those towers stay cut off while another hub reports, the import is rejected at the timeout.

## Test

`test_canary_admits_at_most_three_towers_if_only_the_last_in_its_order_reports`.
