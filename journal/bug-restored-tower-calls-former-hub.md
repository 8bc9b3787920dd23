# A tower that is restored from before its move never finds its hub

Found by a model that tested the operator's procedures. The image has the old hub's settings. That hub no longer lists the tower, which stays `not_ready`.

**Cause.** A tower knows and calls only its own hub, and a former hub forwards the new settings only until the tower has confirmed them.

**Open.** No fix was built. Only the former hub can tell the tower, and an image can have any age. That hub would have to keep every tower that it
ever had, with a share of its access budget and the new hub's package, and could never be removed. Copying the new hub's fleet file to the tower is the repair.
The core's [knowledge of moves](bug-restored-moved-tower-goes-back.md) does not help: the hub refuses the session of an unlisted tower, and has no budget for it.
The tower gives no wrong answer meanwhile.

**Test.** `test_a_tower_that_is_restored_from_before_its_move_finds_its_hub` in tests/settings/test_push.py, an expected failure.
