# A repeated `remove-tower --push` sent nothing

Found by a model that tested the operator's procedures. After an interrupted push, the repeated command said that the file had no such tower,
and the tower kept its access. `add-tower` and `add-operator` failed likewise.

**Cause.** The first run had changed the directory, and the second took that for a mistake before it pushed.

**Fix.** `remove-tower` accepts a former tower, and revokes it again. With `--push`, the other two accept an identical member whose certificate
is unsent, or while a push is open. They keep its key.

**Cost.** None.

**Test.** `test_a_member_command_whose_push_failed_can_be_repeated` in tests/admin/test_push_checks.py.

The same tester noted that `replace-machine` kept an `http_host` with the old machine's address. It now changes with `host`
(`test_replaced_machine_serves_metrics_on_its_new_address`).
