# An accepted access budget ended a hub's machines, or its towers at every start

Found by models testing the standby hubs and the system's limits, in three forms. A move onto a hub with under 0.06 Mbps
for each tower, or a tower budget above 36,000 Mbps, ended all three machines with `struct.error`. On a small hub with many
guests, each home tower failed an assertion at every start. A property test then found a fourth: from about 5 Mbps on, a tower
without credit gave its whole control share to escalations, so that an avalanche left nothing for the heartbeat that asks for credit.

## Cause

`plan_access_link` promised nothing about its results. A guaranteed rate could be below a guest's, which made a credit negative, or below
the cost of the lending burst. A rate could exceed the 32 bits of a heartbeat's response.

## Fix

The plan keeps every guaranteed rate at or above `GUEST_RATE_BYTES_PER_S`, limits the burst to a quarter of it, and limits a link's rate to 1 GB/s.
`compute_class_limits` leaves control traffic at least 2.5 kB/s of its share.

## Cost

None at the default budgets. On a hub with less than 7.5 kB/s for each tower, the pool of credit is smaller.

## Test

`test_accepted_plan_has_positive_rates_that_fit_their_fields`.
