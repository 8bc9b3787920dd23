# A copied hub file cut off a tower that was moved while it was offline

Found by a model that tested the operator's commands. With the current `hubs/HUB.toml`, the old hub refused the tower, which did not
know its new hub yet.

**Cause.** Only the pushed settings list the towers that are leaving a hub, and a file of the same version takes precedence.

**Fix.** A hub machine adds those towers to a file of that version. Listing them in the file was rejected, because towers get it too.

**Cost.** None.

**Test.** `test_a_hub_serves_a_moving_tower_after_its_file_is_copied` in tests/settings/test_trust.py.
