# A revoked operator's queued import was released

Found by a model testing releases. An administrator revoked a stolen key and rolled back. The rollback ended the trial, so the key's queued import
committed.

**Cause.** A certificate was checked only for each call, and a queued import needs none.

**Fix.** The queue keeps the certificate's serials and issuer. The admission checks them while the import waits, and at its commit.

**Cost.** One field in the state. An import that 0.5.0 queued has no serials. Retiring an authority also drops a queued import that it had certified.

**Tests.** `tests/core/release/test_admission.py`.
