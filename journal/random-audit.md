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
