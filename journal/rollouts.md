# Waves, holds and shadow runs

## Problem

An import went from canaries that the core picked straight to all towers. Nobody could try a model in one region, or without letting it act.
Every check was a majority of all sampled towers, so a model that was wrong in a third of the fleet became `healthy`.

## A wave is a canary stage

A release already had a second generation for some towers, with a trial, a rollback and a rule for recoveries. A wave only replaces the test
`rank < canary_rank_limit` with membership in a set, and the number of waves is part of the trial's identity. A hold is a passed stage that the core does not finish.
Towers and hubs needed no change for waves, except for the size of the release.

## Who is in a wave

A tower that reboots with an empty disk while its home hub is down takes its target in the current release as the bound of all that it has run.
That holds only if membership depends on nothing but the release and the tower's ID, and never shrinks.

| Option | Result |
| --- | --- |
| The release carries the selector, and each tower evaluates its own labels | A few bytes. But a push or an old disk changes the labels, so a tower could go back, or run a held model outside its region. Towers of 0.4.3 also refuse settings with labels |
| The same, with the held generation as every tower's bound | Safe, but a rebooted tower outside the wave would give no decision without its home hub, for as long as the hold lasts |
| A list of IDs, or ranges of them | About 100 kB for 10,000 IDs. Ranges help only if IDs follow regions |
| The hash of a list that towers download | One more blob that hubs must hold before any tower can adopt a release |
| **A Bloom filter and its false positives** | Chosen. Exact for the fleet, and only the core needs labels |

| Towers in the waves, of 30,000 | Bytes | New IDs that match by chance |
| --- | --- | --- |
| 100 | 324 | 3 of 100,000 |
| 3,000 | 9,015 | 2 of 100,000 |
| 10,000 | 16,707 | 0.18% |
| 20,000 | 20,316 | 4.3% |

The first plan sent this in the towers' polls. A guest has 6 kB/s for control traffic and a poll times out after 0.75 s, so a filter of over 1 kB now travels in the sync class.
A rollback of a hold has no filter. A shadow run, whose filter is in every release for days, samples 256 towers and stays below that size.

## Regions

Each value of a label and each earlier wave votes on 9 towers, with the regressions that the stage computes anyway. A stage also waits for a group that is still downloading;
otherwise the fast regions end the trial before the slow one has run the model. `hub` forms no group: 100 hubs would triple the sample, and a hub's own faults hit all its towers at once.

CPU time on the leading site with 30,000 towers and two waves of 11,111, one run each on a loaded machine:

| Step | No labels | 3 regions | 60 regions |
| --- | --- | --- | --- |
| Resolve a selector and build the filter | 352 ms | 298 ms | 302 ms |
| Divide the towers, once for each wave | 474 ms | 585 ms | 576 ms |
| One evaluation | 35 ms | 38 ms | 173 ms |

The first two run in a thread. The last ran twice a second, which would take a third of a core during a hold, so a trial with over 400 watched towers is evaluated once per report interval.

## `promote` waits in the command

A queue of approved waves would need a filter for each, or selectors that a recovered core resolves with labels from an old disk. A refusal would make every script poll.
The command instead repeats its request until the last wave has passed, and only then is anything committed. That the wave has passed is part of the release: with only the
site's trial file, a restart without that file, followed by a night without traffic, would reject a held import at the timeout.

## Learning

Generation numbers only increase on a tower, so a learned generation for the other towers would overtake the held one. Committing the import again each period would restart its
trial each time, and age every delta twice as fast. A hold therefore stops rounds, as a canary always did. A shadow run must not, so it is a withheld generation, and `promote`
imports its models again. The recovery already did that for interrupted imports, and towers store blobs by hash.

## Recovery

A recovery commits an interrupted import again, which would have been a trial on all towers. The rollout now stays in the release for as long as `interrupted_import` names it, and `promote`
is a command on the models, so the release with the newest promotion is the one from which the core continues.

## False rejections

The checks were built for a minute on random towers. A hold runs them for hours on one region, and groups repeat them up to 64 times. Both rejected good imports.

**The log loss** compares different rows. Scripted fleets showed four ways to fail with an equally good model:

| Case | Cause | Now |
| --- | --- | --- |
| A region with a higher loss, after both sites restarted | The other regions' loss stood in for its baseline | Only its own loss does |
| `promote` after drift on all towers, or a restart of the towers | The new trial had the wave's loss since its activation, and the controls' rise only from now on | A passed wave and the controls are compared over the same two intervals |
| A hold on all towers, with drift | No controls | No vote on the loss |
| A baseline of about 35 outcomes, 20 regions of 3 towers, 10 minutes | The limit shrank with the hold, and ignored the baseline's error | It includes that error: 0 of 12 runs are rejected, against 3 of 12 |

The first fix for the second case took each tower's mean since its activation as the reference. That failed when the controls had restarted, because their means then cover another time.
Drift in the held region alone still rolls the import back. Only running the baseline on the towers for the whole hold could tell it from a model that fails at night.

**The cost** was compared for 66 pairs of models that differ only in their seed and by under +2% in total, on the traces: seeds 201 to 204 of the workload of
`tools/measure_false_rejections.py`, 4,096 outcomes on each of 30 towers, random groups. The whole fleet rejected none, and on the simulator no group did either.
In the `fleet` stage, a group's votes had no allowance for the differences between towers. These are the rejected pairs, for groups of 2, 3, 5 and 9 towers:

| Allowance per tower | The 30 towers in such groups | 60 groups | One group costs +25% | +50% |
| --- | --- | --- | --- | --- |
| None in votes, 5% in the sum | 21, 33, 5, 0 | 47, 58, 34, 11 | 53, 61, 66, 66 | 61, 66, 66, 66 |
| 5%, as for canaries | 1, 3, 2, 0 | 12, 16, 15, 10 | 40, 54, 65, 66 | 60, 66, 66, 66 |
| 5%, shared by the group | 1, 2, 0, 0 | 9, 10, 0, 0 | 36, 47, 54, 62 | 60, 66, 66, 66 |
| **10%** | 0, 0, 0, 0 | 2, 3, 0, 0 | 3, 24, 54, 66 | 54, 65, 66, 66 |
| 15% | 0, 0, 0, 0 | 0, 0, 0, 0 | 1, 0, 15, 58 | 32, 58, 66, 66 |

The 60 groups overlap, and the increases were added to the sums. The towers of a real region may differ from the others in the same direction, which random groups do not show.

## A promotion that was confirmed too early

Seed 73331 lost a confirmed second wave in a recovery. `promote` had used the confirmation of `publish`, which waits until a quorum stores the generation. For a held
import that is already true, so the command returned before any hub had its release. The recovery tests had passed because their hubs were faster than the next
fault. `promote` now waits for its release first.

## Seeds that reach a stated limit

With `--rollouts`, seeds 2048 and 73451 at `427eeca2` leave an acknowledged delta unfolded on its tower. In both, the core has no archive, the only hub is destroyed five or six times, and the
extra operator makes more than eight imports and rollbacks before the delta's fold. The weights of its lineage then exist nowhere. `docs/guarantees.md` had
blamed only an absent tower for that. The checker does not excuse it. [Each served lineage now has a branch tip](lineage-tips.md).
