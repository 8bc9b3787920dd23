# The last step of an upgrade undid a push that was made during it

Found by a model testing the operator's commands. The documented upgrade pushes with the old command and a copy of `fleet.toml`. The final
`fleet push` then sent the migrated file, which lacked that change, and exited with 0.

**Cause.** A file with a lower `settings_version` counted as a deliberate return to earlier settings whenever the same `authority/` had made the last push.

**Fix.** The directory records which file it pushed last. An older command deletes that record. Only that file may be replaced by an earlier one, and the push then says
what it has undone. Any other is refused, and the message names `fleet pull`. It now also [needs `--restore`](earlier-fleet-file-undoes-settings.md).

**Cost.** After an upgrade, the first push cannot be that of an earlier file.

**Test.** `test_fleet_file_does_not_undo_the_push_of_another_file_in_its_directory` in `tests/admin/test_push_checks.py`.
