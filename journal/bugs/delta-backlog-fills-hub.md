# A backlog of deltas filled a hub's disks, and the hub never recovered

Found by a model testing the system's limits. After a long pause, 123 acknowledged deltas stayed out of every final fold, with no byte free.

## Cause

A machine deletes a delta only once it stores the fold, and it took deltas down to the last block.

## Fix

`DeltaStore.check_free_space` refuses a copy, from a tower or a peer, unless 1.5 times the newest generation's trainable tensors and the verdict table still fit.
The tower keeps the delta and retries, and the machine reports `deltas_deferred`.

## Cost

A machine with less than that free takes no deltas. That is 3 GB if all of a 2 GB hub model learns. [Two gaps](delta-reserve-gaps.md) were closed later.

## Test

`test_backlog_leaves_room_for_its_fold`.
