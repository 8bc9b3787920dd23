# An import took a hub's reserve for folds, and frozen weights inflated it

Found by a model testing the hubs, on daemons with 48 MB disks.

- A `publish` during a backlog filled all three disks. `publish` and `resume` were not confirmed, and 82 acknowledged deltas stayed out of every final fold.
- With a mostly frozen hub model and 1.2 times its size free, the hub took no delta, although a fold needed a few kilobytes. No fold came to change that.

## Cause

Only deltas respected the reserve, and an import needs room for its model and its package. The machine meanwhile kept six resident generations, most of them unused.
And the reserve counted every tensor, although a fold shares the frozen ones.

## Fix

After a download that did not fit, a machine unloads and deletes its oldest generation that neither the release nor a tower uses. The reserve counts only trainable tensors.

A larger reserve was rejected: a larger import, or a second one, would take that too.

## Cost

On a full disk, a returning tower may find its generation gone, and a rollback to an older generation needs a download. An import that is larger than the reserve and all unused generations
together can still fill the disk.

## Test

`tests/hub/generations/test_disk_room.py`.
