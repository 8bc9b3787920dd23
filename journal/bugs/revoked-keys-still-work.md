# Revoked or removed keys still worked

Found by models testing the operator's commands and the standby.

| How it showed | Fix | Test |
| --- | --- | --- |
| A hub that was deleted from `fleet.toml` by hand kept its certificates, and the core admitted an old machine once the ID was used again | A push revokes every node that it removes | `tests/admin/test_push_checks.py` |
| A site that was cut off from a push answered the revoked operator | A core node serves operators without `authority/` only for 10 s after a quorum read. A revoking push that a site has not confirmed waits that long | `tests/core/recovery/test_revocations.py` |
| A retired hub acknowledged a delta four generations old, and another hub folded it on that signature | The settings give each revoked machine's key and each retired authority a cutoff. A later acknowledgement counts as none, so the delta is judged like a new one | `tests/tower/deltas/test_revoked_hub.py` |

**The cutoff** is the head and the time at the revocation. The head binds whoever holds the key, but it does not stop a hub that lost the core earlier. Nothing but a clock orders
that hub's acknowledgement and the revocation. A wrong order could lose an acknowledged delta, so the acknowledgement has [the earliest of three clocks](cutoff-trusts-regional-clocks.md), and the
revocation the latest of the operator and the core nodes. Screening every delta of a revoked key was rejected, because it could refuse one that was acknowledged in time.

**Cost.** Without a quorum of core nodes, `status` needs `authority/`. A revocation takes 10 s longer while a site is down. A stale delta that a hub acknowledges after its revocation is discarded.
Whoever holds a revoked key and a valid tower can still backdate an acknowledgement for a base generation from before the revocation.
