# An interrupted rotation left certificates that `revoke` did not know

Found by models that tested the guards and the operator's commands. After SIGHUP during `rotate ca`, a push finished the rotation.
`revoke` then exited with 0, and the tower kept its access.

**Cause.** The list of certificates was written after them, in a `finally` block that a signal skips.

**Fix.** Serial numbers are recorded as pending before any certificate is written. A pending record can be revoked, but does not
count as a renewal until its file is seen. A certificate in the directory that has no record, as an earlier release could leave,
is recorded when it is read.

Other commands had the same mistake. An interrupted `retire-keys` could not be repeated, and left old private keys and `ca.pem`
files. An interrupted `add-tower` could not be repeated. Certificates that a resumed rotation issued did not need the nodes'
confirmation before `retire-keys`.

**Cost.** One more write for each command that issues certificates. A `revoke` that an earlier release ran after such an
interruption must be repeated.

**Test.** tests/admin/test_interrupted_commands.py, which kills each command before each of its writes.
