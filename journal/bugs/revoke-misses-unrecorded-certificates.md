# `revoke` missed certificates that only another copy of the directory had issued

Left open by the fix for an [old `authority/`](old-authority-after-upgrade.md), whose author noted it. `revoke --push` exited with 0, and a
certificate from another copy stayed valid: an operator's that 0.3.0 had renewed, or any that was never pushed.

**Cause.** A revocation listed serial numbers, and nothing tells a directory of every certificate. A 0.3.0 core shows operators no package at all.

**Fix.** A revocation also adds a group serial: a hash of the holder's ID and of the number of its earlier revocations. A certificate states
that number, with 0 for all existing ones, and each node computes the group serial of its peer. As an ordinary entry of `revoked_certificates`, it
is merged, stored and forwarded by the existing code, and 0.3.0 reads it. A push is refused while no core node can show its settings. The revocation of
an operator is sent, but exits with 2, while a core node ignores group serials.

The first version counted revocations only for holders with a record. A model that tested it found that a pulled directory then gave the reused ID of a
removed tower a certificate of the revoked group. The count now covers every holder that gets a certificate.

**Rejected.** A list of valid serials would make every renewal of an operator need a push. Certificates have no time of issue to compare.

**Cost.** One more entry for each revocation, and about 12 bytes in a reinstated certificate. Before the first core node is upgraded, only the old command can
push. A certificate that an old command issues to a holder that this release has revoked is refused. A hub or tower of an earlier release accepts a
certificate that was never pushed until its upgrade.

**Test.** `test_nodes_refuse_certificates_that_the_revoking_directory_has_no_record_of` in tests/settings/test_push.py, and the last four tests
of tests/admin/test_old_directory_certificates.py. The expected failures in tests/upgrade/test_mixed_revocations.py show the case of earlier releases, whose
code cannot change.
