# Nodes forgot revocations

Found by models that tested the guards and followed up leads on the core. A revoked operator could command a core that was
restored from an image, or that had one read error at its start. A tower that reverted a move opened sessions with a revoked
machine.

**Cause.** A node's revocations were only those of its newest package and its present fleet file. Packages moved only down the
tree, and a failed read counted as no package.

**Fix.** Each node stores the union of all revocations and retirements that it has seen in a file of its own, and does not start
while that or its settings are unreadable. A moving tower's package has the revocations of both hubs. A hub machine returns its
package to a site that lists a lower version; the site verifies it and adopts its revocations and keys. A recovering core does not
count a machine's report until then, so it commits no command first.

**Cost.** A recovery after a restore of the credential directory takes a few seconds longer. An unreadable file stops a node's
start. A read-only credential directory now reports `settings_not_stored` for a copied revocation too. A restored core that no hub
has reached needed [another fix](restored-core-obeys-revoked-operator.md).

**Test.** tests/settings/test_trust.py, and `test_a_restored_core_adopts_the_revocations_and_keys_of_its_hubs` in
tests/settings/test_push.py.
