# One absent hub blocks a recovering core (open)

Known before. After the loss of the core's disks, no command commits, not even a rollback, until two machines of every hub
have reported or an operator runs `exclude`.

A command is confirmed once one hub has stored it, so any absent hub may hold the only copy of a confirmed rollback. A core
that continued by itself would release the rolled-back model again, and train on it. No rule can tell that case from a hub
that holds nothing new. Confirming on most hubs would let a recovery wait only for most hubs, but a rollback could then not
be confirmed during a wide outage, when it is needed most. The wait therefore stays. Towers and hubs keep serving, and
`exclude` is now safe to use early: the hub's commands [apply at its return](excluded-hub-commands-undone.md).

The recovery also reads the released generation back before it commits anything. That wait has [its own file](slow-read-back-blocks-rollback.md).

**Test.** `test_connected_hubs_get_a_rollback_while_another_hub_is_absent` in
`tests/core/recovery/test_command_survival.py` is an expected failure.
