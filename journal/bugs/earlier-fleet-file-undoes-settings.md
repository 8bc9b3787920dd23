# An earlier fleet file undid confirmed settings without being asked to

Found by a model testing the fleet's commands. After a checkout of an earlier `fleet.toml`, any command that pushes, such as `revoke --push`, reverted every later setting, and said so only afterwards.
If the core had been restored to the version of that file, it said nothing.

**Cause.** A lower `settings_version` in the file of the last push counted as a request to undo. The version was compared only with the core's.

**Fix.** The push compares such a file with the newest settings of the core or of its own last push. If a value differs, it sends nothing and names the values, unless it has `--restore`.
`--force` was not reused, because it is also passed for moves and key rotations. A three-way merge was rejected: it would turn a deliberate undo into a push that changes nothing.

**Cost.** A script that writes `fleet.toml` from a template with a fixed `settings_version` needs `--restore`.

**Test.** `test_earlier_fleet_file_does_not_undo_a_confirmed_setting_in_an_unrelated_push` in `tests/admin/test_push_checks.py`.
