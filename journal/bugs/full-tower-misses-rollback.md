# A full tower did not activate a rollback that a later generation had followed

Found by a model that tested [full towers](full-tower-deletes-rollback-weights.md) on daemons, in two forms.
In both, the tower stored the rollback's weights, and the next generation did not fit on its disk.

| Form | Result | Cause |
| --- | --- | --- |
| The tower was absent during the rollback | It kept serving the rolled-back generation, correctly tagged | Its targets came only from the releases that it had seen |
| It ran the rollback, and rebooted without a persistent watermark | It deleted that model, and stayed `not_ready` | The disk had refused the `activation` file, so the tower neither resumed that generation nor retained its model |

The second form also followed a prefetched learned generation.

**Fix.** Before a download, the tower lists the models that it holds. Once its disk has refused a target [despite an eviction](fallback-blocks-target.md), it activates a *fallback*: the newest
held generation that is permitted, that the hub has loaded, and that is a rollback in effect or the tower's lower bound. The activation is
recorded like any other.

Garbage collection keeps the candidates before the bound is known and before the hub has loaded them, because after a regional power loss the
download starts first. On a full disk, a tower that runs nothing still keeps only one model there, so that it frees as much space as before: the
[stored generation's](waiting-tower-deletes-own-model.md), until the hub's records prove a higher bound. It copies the others into memory. It also fetches the manifests of the hub's older generations, which a full disk cannot have stored.

Activating every missed rollback was rejected without a trial: it would add an activation on each returning tower whose disk has room.

**Cost.** One more background job per download, which reads the specs and the file sizes.

**Limit.** The hub must still have the generation loaded, or it could answer no escalation. It unloads one that no tower runs after about
`resident_generation_limit` newer ones, and does not load it again after its own restart. The tower then behaves as before, as it does
if it [lacks a manifest](fallback-serves-rolled-back.md) up to the release.
Expected failures in `tests/tower/generations/test_full_disk_limits.py` and `test_full_disk.py` show both.

**Test.** The tests with `missed` or `reboot_resumes` in their names in `tests/tower/generations/test_full_disk.py`. Both forms were repeated on
daemons with a tmpfs of 20 MB, with and without the fix.
