# Random commands and faults on real daemons

Most earlier bugs came from sequences of ordinary commands, and the [earlier checks](independent-check.md) ran fixed schedules whose fault
injector was lost after each. A model that had written none of the product therefore listed the promises below from the manual, before it read
the source, and added a driver and a reference model to [tools/audit](../tools/audit/README.md). No person reviewed the runs.

## Promises

| Promise | Check |
| --- | --- |
| Each request to a running tower gets one decision, or `not_ready` while the tower catches up | `one_decision` |
| A first answer arrives within 60 ms; `local` means 20 ms and `escalated` 60 ms | `deadline`, `true_label` |
| Probabilities, confidence and action are those of the tagged generation, on the tower and on either hub | `generation_match` |
| A tower's generation never decreases, also after a restored image, a move or a recovery | `monotonic_generation` |
| One number has one content, and a rollback repeats the content that it names | `content_hash` |
| An acknowledged delta is on two hub machines | `delta_durability` |
| It is in exactly one final fold of its own lineage, whose weights can be exported at the end, also after its hub was destroyed | `exactly_once` |
| A delta more than three generations old at its first admission is refused, and a refused one is never folded | `staleness` |
| After each fault and the runbook's repair, all nodes recover, report and reach the released generation | `convergence` |
| A rebooted tower serves while its home hub is lost, and takes releases through its standby | `convergence` |
| While a hub is lost, its towers get hub answers, on time from 1 s after the loss | `failover`, `on_time_share` |
| No link exceeds its budget in 10 s, and no packet leaves the tree | `link_budget` |
| A rollback reaches connected towers in seconds | `rollback_time` |
| Only canary towers run a generation that is never released | `canary` |
| A `pause`, `resume`, `pin`, `unpin`, `validation`, `publish` or `rollback` that exits with 0 holds until the next one on its subject, through `restore` and every fault. One that is refused changes nothing | `confirmed_command` |
| A pause stops learned releases | `confirmed_command` |
| An import answers as its files do. Its other parts and its action costs stay as released, and learning keeps them | `publish` |
| A stale export is refused without `--allow-stale-export` | `publish` |
| `rollback` restores the named generation, or else the newest earlier healthy one, and says if that has failed | `rollback` |
| An export has the generation's tensors, and a pinned generation stays retained | `export` |
| `delta show` names the generation that folded the delta, and calls no folded delta lost or refused | `delta_show` |
| A handover loses no request, also during a rollback, an overload or a hub's loss. A successor that fails before its commit changes nothing | `one_decision`, `monotonic_generation`, `link_budget` |
| An overloaded tower answers with its fallback model, and marks that | `generation_match` |
| `decisions` returns and replays what the client got, and omits nothing without a note | `decision_log` |
| Each exported sample is a row that a client sent, with its label, also if it was reported by ID | `samples` |
| A push reaches every node, also one that was away. An interrupted command can be repeated | `settings`, `convergence` |
| A revoked tower gets no hub answer or acknowledgement. A revoked operator is refused, also by a restored core | `revocation`, `process_failure` |
| A retired signing key signs nothing | `key_rotation` |
| No daemon exits. A command exits with 0, or with 2 and a cause | `process_failure` |
| All of this holds during and after the upgrade from 0.4.3 | All |

## Method

Each node runs in its own network namespace, and the driver's namespace routes between them. Policy routes give partitions in one or both directions, and
one packet capture sees every link. The earlier harness cut links with a TCP relay, which could not separate a tower from a hub.

Periods are 4 to 5 s, so a run of 15 minutes has about 100 generations. Each step is drawn at random: a command with random options, or a fault with commands during it and the
runbook's repair after it. `status` follows every step, and is the reference model's only view of the core. Answers, folds and imports are recomputed from the archived weights
and the operator's own files.

The logs of the daemons are still trusted for three things: which deltas a tower saw acknowledged, the head that a hub knew at an admission, and the times of commits and releases.
A manifest is trusted for its lineage and for the generation that it replaces.

## Results

Nineteen runs finished, on commits from `4f8e87c3` to `30029bae`, with 2 to 4 hubs and 3 to 20 towers. Three began with the upgrade from 0.4.3. Most shared their CPUs with other work.

| In 261 minutes | Count |
| --- | --- |
| Requests, with every decision recomputed | 16,142,270 |
| Acknowledged deltas, each in one fold and exportable at the end | 17,314 |
| Generations | 1,660 |
| Commands other than `status`; of those `fleet`, `publish` and `rollback` | 1,200; 194, 178 and 122 |
| Lost hub sites; losses of all core nodes; exclusions | 36; 41; 2 |
| Handovers | 52 |
| Violations | 0 |

Two of the runs had eight CPUs of their own, and also checked latencies. Neither had a late first answer or a false label.

| Run | Steal time | Result |
| --- | --- | --- |
| Faults, four towers at 1,000 rows/s | 2.16% | After two hub losses, 1,409 of 1,409 escalations were on time. The slowest rollback took 1.2 s |
| Ten handovers, and overloads of 30,000 rows/s on layers of 512 units | 0.01% | 25,214 answers of the fallback model and 2,664 `OVERLOADED` errors. The fullest link had 0.92 of its budget, but the capture missed 4,762 packets |

A later run at `5dfcce91`, with the fixes below and all groups of steps, had 311,568 requests, 459 deltas and no violation.
Seed 101 at `ede41960`, without `--timed`, had 767,761 responses, 896 deltas, 70 faults and no violation.

Two more runs ended early. In one, the driver had a bug. In the other, a tower had an unconfirmed move to a hub that was then destroyed. It cannot confirm any
push until that hub runs again, so `fleet move-hub --host --push` exits with 2 although its settings are in effect. The driver now starts the new machines anyway.
Two tests on the in-process fleet of `tests/settings` did not reproduce it: a tower missed its move to a hub that then stopped, and confirmed both a changed setting
and new hosts through its standby. They set the tower's parent themselves, which may hide the cause.

Directed runs covered what the random steps lack, and lost or falsified no answer:

- 30 handovers with fragmented, half-closed and 1 MB native frames, pipelined, chunked and compressed HTTP, and clients of 0.4.3. Twelve further successors were killed before their commit.
- Shedding with two and five named classes, unscaled inputs, narrower clients and changed action costs. The fallback model chose the tower model's action for 95 to 99% of the rows.
- The decision log on a full and on a read-only disk, with invalid times, and with `store_inputs` turned off before and after a restored image.
- A single site that grows to three nodes, and the loss of the core and every hub followed by `restore`.

## Findings

The first came from reading the source, and the others from directed runs or from the commands' output. No random run found a loss or a wrong answer.

| Class | Finding | Outcome |
| --- | --- | --- |
| Wrong answer | After an import that reorders or renames an input's values, a replay with another generation and an outcome by ID read the earlier rows by position | Both use the core's conversion by name |
| Misleading result | `decisions --action` with a misspelled class returned no records, and exited with 0 | An error that lists the classes |
| Manual | A node of 0.4.3 that returns after the new formats have started logs another content hash, because it ignores the fallback model. Its answers are right. It raises no `upgrade_incomplete` | Documented |
| Manual | A partial import keeps the parts of the generation that was released when its command started, not those of a learned one that followed | Documented |
| Manual | In the first seconds after a start of the core, a push awaits no node and exits with 0 | Documented |
| Manual | Two fleets that began with 0.4.3 have the same empty token, so each takes the other's exports for its own. This is from the source, and was not run | Documented. A token from the next import would be lost in a rollback, and stale exports would then pass |
| Availability | If more records than `--limit` have the same millisecond, the time from which `decisions` says to continue does not advance | Open. A higher limit returns them |

## Can the checks fail?

`check_mutations.py` plants 57 violations in a real record, one at a time, and all were reported.

A control run used a copy of the product with three faults: towers never offered a delta again, ignored their lower bound, and the core accepted stale exports.
The checks reported the lost deltas and the undone import, but **not the towers that went back**: each caught up between two requests. `monotonic_generation`
now also reads the towers' activation logs, and reports both. No earlier record has such an activation.

The checks also raised two false alarms, which were corrected:

| Alarm | Cause | Change |
| --- | --- | --- |
| A partial import differed from the generation that it replaced | The behaviour above | Any generation that was released during the command is accepted |
| Requests up to 0.7 s before a tower's kill had no response | The starved recorder had sent them late | A request counts from when it was sent, and the last 0.5 s before a kill are excused |

Not covered: lost unsynced writes, lossy links, systemd, hub overload, and schema changes in the random steps. [The checks of 0.5.0](independent-check.md#the-checks-of-050) added rollouts, roles, coarse rows and int8. After the loss of the core and every hub, the chain of manifests
has a gap, which `content_hash` and `staleness` report falsely, so that fault is no random step.
