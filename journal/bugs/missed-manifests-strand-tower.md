# The manifests of missed generations kept a release from a tower

Found by a model testing the system's limits. A tower that missed eight manifests of over 33 kB never caught up. On a full link of 0.07 Mbps,
a tower fell further behind with each release, counted as disconnected, and took no rollback.

## Cause

A tower adopted a release only after it had read every manifest since its newest, eight in a call whatever their size, and in the control class.

## Fix

A response ends with the manifest that reaches 32 KiB. A release needs only its own manifests. The tower reads the others in the sync class, at the
start of a download whose model it does not hold. Until it has, it activates no target below the released generation, because an unread manifest may be a rollback.

That alone did not fix the slow link: the control class had 135 bytes a second left, so one manifest took 36 s. Its fragments now also use the sync class.

## Cost

A tower that misses a rollback during a download, and also the release after it, finishes that download before it learns that it is obsolete.

## Test

`tests/tower/generations/test_manifest_history.py` and `test_manifest_uses_the_share_of_transfers_on_a_full_link`.
