# Design journal

Each entry has a problem, the options that were tried, and their figures at that time. [The docs](../README.md#documentation) describe today's product.
[Bugs](bugs/README.md) have their own index.

- [Access-link credit](access-link-credit.md)
- [What a rebooted tower may serve](activation-register.md)
- [A decision type without outcomes](anchored-types.md)
- [Pacing a tower's worker threads](background-pacing.md)
- [A tower's background process](background-process.md)
- [Alternating comparisons with earlier commits](baseline-comparison.md)
- [The baseline, and the first deadline violations](baseline.md)
- [The CPU time of busy towers](busy-tower-cost.md)
- [Judging a canary](canary.md)
- [Calibrating `cellcascade plan`](capacity-plan.md)
- [What the chaos and soak scenarios found](chaos-and-soak.md)
- [What the checker trusts](checker.md)
- [A pair needs evidence of its class order, and a file of its framework's answers](class-order-evidence.md)
- [Keeping the imported operating point](class-weights.md)
- [Isolating a tower's clients](client-isolation.md)
- [Clients and generations with different schemas](client-schemas.md)
- [Coarse rows in place of fallbacks](coarse-rows.md)
- [Committing a generation](core-commit.md)
- [The lease and the commits under the hubs' load](core-event-loop.md)
- [The core under a whole fleet's calls](core-load.md)
- [Losing every core disk](core-loss.md)
- [A core that 9,000 towers do not saturate](core-scale.md)
- [The core at 200 hubs and 60,000 towers](core-200-hubs.md)
- [A restarted hub with 600 towers](crowded-hub.md)
- [The decision log and outcomes by ID](decision-log.md)
- [Delta codec: rotated signs without error feedback](delta-codec.md)
- [One slow hub machine set the pace of all deltas](delta-latency.md)
- [Replicating deltas without a leader](delta-replication.md)
- [Why dense models missed their deadline](dense-misses.md)
- [Serving dense models](dense-models.md)
- [A destroyed hub site lost its acknowledged deltas](destroyed-hub-deltas.md)
- [From a fold's commit until it is final](fold-finalization.md)
- [Nearly idle towers](idle-towers.md)
- [A destroyed hub's delta outlived the weights of its lineage](lineage-tips.md)
- [Canaries download first](download-scheduling.md)
- [Figures of earlier commits](earlier-figures.md)
- [One schedule per tower](escalation-schedule.md)
- [Running etcd on disks that go back in time](etcd-recovery.md)
- [A fallback model of 1.5 kB for each decision type](fallback-model.md)
- [Who sets a decision's label](final-label.md)
- [Training the first model pair](first-model-training.md)
- [Merging in fixed point](fixed-point-merge.md)
- [Distributing the fleet file](fleet-file.md)
- [What broke between 200 and 9,000 towers](fleet-scale.md)
- [New formats start when their readers are upgraded](format-gate.md)
- [Comparing two generations on the same rows](generation-comparison.md)
- [Manifests state their ancestry](generation-graph.md)
- [Moving generations down the tree](generation-transfer.md)
- [Selecting a GPU, and keeping float32 exact](gpu-device-selection.md)
- [Restarting a tower without losing a request](handover.md)
- [Hedging and routing](hedging-and-routing.md)
- [The tower's HTTP API](http-api.md)
- [The hub's cost per datagram](hub-datagram-cost.md)
- [A rate limit from the load, and full calls](hub-load-control.md)
- [Loading, freeing and evicting hub models](hub-model-memory.md)
- [Keeping the hub model better than the tower model](hub-model-training.md)
- [Moving the towers of a lost hub](hub-moves.md)
- [A hub that reaches only the follower is shown as an outage](hub-outage-seen-by-leader.md)
- [Shedding at an overloaded hub](hub-overload.md)
- [What the hubs' quorum still got wrong](hub-quorum-gaps.md)
- [The hubs' quorum decides what the core has committed](hub-quorum.md)
- [Hubs that can replace the core's generations](hub-retention.md)
- [Deadline scheduling at the hub](hub-scheduling.md)
- [Imports travel as packages](import-packages.md)
- [An imported model gives its own answers](import-verification.md)
- [Training imported ONNX models](imported-model-training.md)
- [The independent check](independent-check.md)
- [Finding input drift without alarms on ordinary days](input-drift.md)
- [A lab that can fail, on links like the real ones](lab-expectations.md)
- [Emulating and counting links](lab-links.md)
- [Keeping the lab out of its own measurements](lab-scheduling.md)
- [After a recovery, late deltas can be folded into older weights](late-deltas-after-recovery.md)
- [Which rows escalate, and how much the hub's answer counts](learned-gate.md)
- [Bounding the ledger](ledger-expiry.md)
- [Folding the deltas of replaced weights](lineages.md)
- [Pacing and back-off on tower links](link-congestion.md)
- [What the fixes to hubs, towers and links cost](link-fix-costs.md)
- [Limits of links and workers that stay](link-limits-kept.md)
- [One model of the tower link](link-scheduler.md)
- [A second runtime for int8](litert.md)
- [Loss recovery without a round trip](loss-recovery.md)
- [Imports and deltas that the quorum still lost](lost-imports-and-deltas.md)
- [A shorter manual, and the details that left it](manual.md)
- [Model runtimes](model-runtime.md)
- [Operator roles that an earlier release cannot misread](operator-roles.md)
- [What the operator sees during a failure](operator-view.md)
- [Ordinary machines: name servers, time daemons, other builds](platforms.md)
- [Random commands and faults on real daemons](random-audit.md)
- [`train` gives the same model for the same information](raw-columns.md)
- [Comparing generations by realized cost](realized-cost.md)
- [The reconnection flood](reconnection-flood.md)
- [Four suspected regressions since 0.4.3](regressions-since-0.4.3.md)
- [Misses around releases](release-bursts.md)
- [From release to the last tower](release-propagation.md)
- [Release trials](release-trials.md)
- [No step of a rollback waits for one machine](rollback-latency.md)
- [Waves, holds and shadow runs](rollouts.md)
- [A round of 60,000 deltas](round-cost.md)
- [Compact escalated rows](row-encoding.md)
- [Schemas](schemas.md)
- [CPU cost of the decision path](serving-efficiency.md)
- [Serving precision](serving-precision.md)
- [Sending settings and keys down the tree](settings-distribution.md)
- [What the deterministic simulation runs](simulation.md)
- [A lost hub site at full load, and a hub with 600 towers](site-loss-at-full-load.md)
- [Checking the code against its platforms](source-review.md)
- [A `publish` does not undo another](stale-exports.md)
- [The lower bound of a rebooted tower that has two hubs](standby-activation-bound.md)
- [The data path of standby hubs](standby-failover.md)
- [One function merges core states](state-merge.md)
- [Suspected storage bugs](storage-leads.md)
- [Telemetry](telemetry.md)
- [Where the time goes at full size](time-profile.md)
- [Latency and CPU of one tower](tower-latency.md)
- [Tower link protocol](tower-link-protocol.md)
- [An overloaded tower sheds by work, not by age](tower-overload.md)
- [Screening faulty towers](tower-screening.md)
- [Tracing the late decisions](tracing-stalls.md)
- [Running escalations in virtual time](virtual-time.md)
- [Continuing with two of three nodes](watermarks.md)
- [Keeping one model's failure away from the others](worker-isolation.md)
- [Which worker gets a batch](worker-rotation.md)
- [Workloads](workloads.md)
