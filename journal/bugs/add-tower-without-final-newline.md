# `add-tower` failed on a fleet file without a final newline

Found by a model that tested the operator's commands. The command called the file invalid. If the last line had a comment, it wrote
the new tower's settings into the previous tower's routes.

**Cause.** tomlkit appends a table's header directly to the last line.

**Fix.** Every edit adds the missing newline before it parses the file.

**Cost.** None.

**Test.** `test_a_tower_is_added_to_a_file_without_a_final_newline` in tests/admin/test_deployment.py.
