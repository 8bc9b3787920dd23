# A push deleted a site's signing key and never returned it

Found by a model that tested the operator's commands. After a site and the witness had exchanged roles and back, the site could not
lead, and exited at its next start.

**Cause.** A node deleted the key before the trial of the settings that made it a witness. A push sent the key only after a rotation.

**Fix.** A witness deletes the key once it has confirmed the settings. Every push gives the unrevoked sites the current key.

**Cost.** The key crosses the operator's connections to the sites with each push.

**Test.** `test_every_push_gives_the_sites_the_signing_key` in tests/admin/test_push_checks.py, and
`test_a_site_keeps_its_key_until_it_has_confirmed_that_it_is_the_witness` in tests/settings/test_trust.py.
