# A hub called an unfolded delta folded, and its tower deleted the last copy

Found by two models testing the hubs. A tower that returned after `verdict_retention_generations` offered an acknowledged delta again, and was told that it was
folded. Either the hub had lost the two disks that held it while the third machine survived, or all three copies were corrupt.

## Cause

A delta below the horizon counts as folded, so the horizon must not pass one that a tower may hold. A rebuilt machine ended its wait for the towers as soon as
one peer had a current table, although that peer may have missed the delta. And an accepted delta without copies was passed without any wait.

## Fix

A machine takes the later `first_head` of its two peers. An accepted delta without a copy joins the same wait for the towers' reports.

The change moved a schedule, in which two machines then submitted one delta together: the takeover delay had run while the delta had a single holder. It now starts
when the delta is saved.

## Cost

In both cases, the hub's ledger grows until all of its towers have reported, as after a rebuild.

## Test

`tests/hub/deltas/test_lost_deltas.py`.
