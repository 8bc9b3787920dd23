# A full tower does not activate a rollback that a later generation has followed

Open; no fix was tried. Found by a model that tested [full towers](bug-full-tower-deletes-rollback-weights.md) on daemons, in two forms.
In both, the tower stores the rollback's weights, and the next generation does not fit on its disk.

| Form | Result | Cause, from reading the code |
| --- | --- | --- |
| The tower is absent during the rollback | It keeps serving the rolled-back generation, correctly tagged | Its targets come only from the releases that it has seen |
| It runs the rollback, and reboots without a persistent watermark | It deletes that model, and stays `not_ready` | The disk refused the `activation` file, so the tower neither resumes that generation nor retains its model |

**Possible fix.** When the target does not fit, retain and activate the newest permitted rollback whose weights the tower holds.

**Tests.** The two expected failures with a successor that does not fit, in `tests/tower/generations/test_full_disk.py`.
