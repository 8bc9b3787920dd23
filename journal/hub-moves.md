# Moving the towers of a lost hub

**Problem.** Settings reached a tower only through its hub, so the remedy for a destroyed hub was to copy a file to each of its towers.
Standbys carry settings, but a move also changes the standby: the former one stopped listing the tower in the very push that it
should have forwarded. And a restored tower can go back while no two machines of a former hub know of its move.

## Where an unforced move waits

The options were reasoned; only the last was built.

| Option | Why not |
| --- | --- |
| The command checks that two machines are connected, and then pushes | They can fail between the check and their fetch. A disconnected tower moves days later, without any check |
| Two pushes: first the hubs, then the towers | A third settings version for each move. It refuses the move of a tower without a standby from a dead hub, which used to work with a copied file |
| The core registers a move only after the former hub has reported it | The tower is then already at its new hub, and gets no rollback while it waits |
| **A hub machine passes a moving tower its settings only once two machines have confirmed them** | Chosen |

A tower can learn of a move only from its former hub or its former standby, so one local rule covers both, at any later time. It
counts confirmed versions and not stored ones, because a machine that reverts lists the old count again. The command's own check
remains, only to fail at once instead of after a trial.

## How the former standby lists the tower

The first plan kept it there as a guest. That needs an explicit `standby_hub`, which a hub of 0.4.3 cannot decode, so a move during an
upgrade would have been reverted. It is now listed like at a former home hub, with the same code. Its `rehome_count` there is one
too high: a change of the standby alone keeps the count, and the record would otherwise stay valid.

A move to the tower's own standby, which is the default, exposed a gap. That hub lists the tower as its own before the tower knows, and
recorded its activations without registering them. A hub now also takes the tower's word that it is a guest.

## Retirement

The hub's entry is deleted only after the checks have passed. Otherwise every other push would be refused for as long as the hub drains.
For the same reason the command releases the directory's lock between its attempts: a `revoke` must not wait for a generation.

A running hub is still drained although towers keep their deltas, because towers of 0.4.3 do not, and a tower can be lost too.

## Time

One `rehome-tower` takes 2.7 s in a fleet of 9,000, so 150 took about seven minutes. I expected to need an editor that avoids parsing the
whole file with tomlkit. One parse for all changes was enough: it takes 1.7 s, and signing a version 1.2 s. The rest is waiting for polls,
trials and reports. The command first waited for the second version too, and took 33 to 35 s. That version only drops the towers from their former hubs, and
nothing reverts it, so the command now exits once the core has stored it. [fleet-changes.md](../docs/fleet-changes.md#how-a-move-works) has the figures.
