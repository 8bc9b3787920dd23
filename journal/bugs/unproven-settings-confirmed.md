# Nodes confirmed settings that they had not tried or stored

Found by models testing the operator's commands and the standby.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A hub confirmed a wrong route to the core, and was cut off for good | The core's incoming call counted as contact | For the roles that a node calls, only its own answered calls count |
| A tower went back after an unforced move, and `retire-hub` stranded a tower with a full disk | A node confirmed settings that it held only in memory | The confirmed version is that of the stored file |
| Settings that crashed a tower crashed it at every start | A start continued the trial | A start reverts. The pause before the next trial doubles with each such start |
| A push directly after a start of the core exited with 0 for a wrong route | No node had reported, so none was awaited | The push waits until all have, or for five report intervals since the start |

**Cost.** While a connected node cannot store its settings, each push waits for its timeout and exits with 2. It reverts nothing for that node, whose move stays open.
A restart during the trial's one or two seconds fails it, even a clean one. A push waits up to 10 s after a start of a site if a node is absent.
A crash that first occurs after the trial is not reverted.

**Test.** `tests/settings/test_confirmation.py`.
