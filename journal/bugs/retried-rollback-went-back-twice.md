# A retried `rollback` went back two imports

Found by a model that tested the core. The response was lost, and the site returned with an empty disk while the command was still retrying.

**Cause.** Only the core's state remembered request IDs.

**Fix.** The release has the last four. A recovery takes them only if it can read the generations that they have released, so that it confirms no command whose effect is lost.
Resolving the target in the command would still have committed a second rollback, which could undo another operator's later command.

**Cost.** About 160 bytes in each release.

**Test.** `tests/core/recovery/test_command_order.py`.
