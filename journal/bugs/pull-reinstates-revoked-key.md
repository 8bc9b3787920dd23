# A renewal in an old deployment directory reinstated a revoked key

Found by a model that tested the operator's commands. One copy revoked a tower. An older copy ran `renew --push`, which was refused, and then
`pull`. Its new certificate for the revoked key stayed valid, and the hub served a tower that presented it.

**Cause.** `renew` issues certificates before the push checks the directory, and a revocation lists only the serial numbers that its own copy knows.
The same happened without `pull` in the copy that pushed last, after an earlier `fleet.toml` was restored.

**Fix.** When `pull` or `push` adopts a revocation, it also revokes the unsent certificates that follow the revoked one. Each record now says whether
the directory held its predecessor to be valid (`is_renewal`). That separates a deliberate reinstatement from a renewal, even if the current
`fleet.toml` was copied in before the pull.

**Rejected.** Revoking every unsent certificate of a holder whose newest pushed one is revoked. That also undoes a reinstatement that is already installed.

**Cost.** Two optional fields in `authority/`. A certificate that an old copy issues is valid until that copy pulls and pushes.

**Test.** The first three tests in tests/admin/test_old_directory_certificates.py.
