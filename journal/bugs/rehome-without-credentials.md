# `rehome-tower` moved nothing without the tower's credentials

Found by a model that tested the guards. In a directory without `credentials/TOWER`, the command exited with 0, and the tower
confirmed the version at its old hub.

**Cause.** A hub selects a tower's package by the IDs of the certificates in it, and the package had none for that tower.

**Fix.** Every reader has an entry, which is empty without a certificate. Hubs of earlier releases select correctly with it too.

**Cost.** None.

**Test.** `test_an_old_directory_without_node_credentials_pulls_and_moves_a_tower` in tests/settings/test_push.py.
