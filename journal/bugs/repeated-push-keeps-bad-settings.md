# A push that was repeated after an interruption kept settings that cut a node off

Found by a model that tested the operator's commands. The second push saw a tower fail its trial, exited with 0, and reverted nothing.

**Cause.** A push reverted to the fleet that the core ran, which after the first push was the new one. It also awaited only the
nodes that were connected at its own start.

**Fix.** Before it sends, a push records the previous fleet and the connected nodes, and it deletes the record when it concludes.
The next push takes both over, unless all of those nodes have confirmed the interrupted version.

**Cost.** If one of those nodes has failed for another reason before it confirmed, the next push reverts and must be repeated.

**Test.** `test_a_repeated_push_reverts_what_an_interrupted_one_left_unconfirmed` in tests/admin/test_push_checks.py.
