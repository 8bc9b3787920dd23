# Idle guests took the whole share of transfers (partly open)

Found by a model testing the standby hubs. With one tower and five idle guests on 1.2 Mbps, a download got 1.6% of the link during an avalanche.

## Cause

A home tower's entitlement ignored the fixed 6 kB/s of each guest. The tower was therefore always below it, and gave its share of transfers to escalations.

## Fix

The entitlements exceed what idle guests leave by at most 3%, so transfers keep 7.6% of a full link.

Entitlements without any excess would keep the whole 10%. That was tried: saturated home towers then got 1.4% fewer answers than without
guests, and 3% fewer with a machine down, which breaks the promise that guests get only what home towers leave.

## Cost

Where idle guests take more than 3% of an access budget, escalations on a full link pay for the remainder.

## Test

`test_idle_guests_do_not_starve_transfers`. `test_transfers_keep_their_whole_share_beside_idle_guests` is an expected failure.
