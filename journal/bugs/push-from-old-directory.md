# A push from an old deployment directory undid later changes

Found by models that tested the guards and the operator's commands. It exited with 0, and restored a retired signing key, dropped
the current one, reverted members, or revoked only a superseded certificate.

**Cause.** A push took the next version number from the core and everything else from the directory.

**Fix.** A push is refused if the core's newest signed settings have a higher version than the fleet file, a push ID that the
directory did not record, or unknown keys. Versions alone do not suffice: failed pushes raise an old copy's version too. A core
node refuses a second content for one version, which covers concurrent pushes. Nodes merge keys and authorities instead of
replacing them, and a site never goes back to an older signing key.

`fleet pull` updates an old copy. The signed settings now carry the records of issued certificates for it, split by hub so that no
package grows with the fleet. A missing signing key is adopted as a public key and gets a successor; fetching the private key from
a site would have given it to every operator. A missing authority key cannot be replaced, because nodes accept only settings that
it signs.

**Cost.** Operators who share a fleet must share the directory or pull. Refusing every earlier fleet file was tried first, but restoring
it is how operators undo a setting; the directory that pushed last may do so if the members are the same. Settings have four more optional fields, about 30 bytes per certificate in a hub's package and none per
certificate in a tower's.

**Test.** tests/admin/test_push_checks.py, and `test_a_higher_version_with_older_keys_restores_no_key` in
tests/settings/test_trust.py.
