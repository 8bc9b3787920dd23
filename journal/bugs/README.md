# Notes on bugs

Each note gives a bug's cause, and the cost of its fix.

- [One absent hub blocks a recovering core (open)](absent-hub-blocks-recovery.md)
- [An accepted access budget ended a hub's machines, or its towers at every start](accepted-budget-ends-daemons.md)
- [`add-tower` failed on a fleet file without a final newline](add-tower-without-final-newline.md)
- [An added class dropped the class names and action costs](added-class-drops-names.md)
- [An import with another feature count ended a hub machine](added-feature-ends-hub-machine.md)
- [An added feature replaced an existing default](added-feature-replaces-default.md)
- [A site that was added to the core got no reports](added-site-gets-no-reports.md)
- [A tower that was added during a hold could serve the held import](added-tower-joins-held-wave.md)
- [A constant logit mask stopped learning](additive-mask-stops-learning.md)
- [A generation without its receipt was deleted unarchived after an archive outage](archive-outage-drops-generation.md)
- [The asyncio client timed out forever in a second event loop](async-client-second-loop.md)
- [The asyncio client raised `TimeoutError` although it held an answer](async-timeout-discards-fallback.md)
- [The audit took a manifest's word for a group of folds](audit-trusts-group-start.md)
- [An avalanche rolled back a healthy import on towers that had no replay](avalanche-after-restart-rejects-import.md)
- [An avalanche rolled back a healthy import on towers without earlier requests](avalanche-without-replay-rejects-import.md)
- [The core waited for its third node, and then deleted that node's newer data](awaited-third-node-discarded.md)
- [`backup` wrote nothing restorable while a site was down](backup-fails-with-a-site-down.md)
- [`backup` wrote nothing while the core lacked its samples](backup-needs-lost-samples.md)
- [`backup` wrote nothing while a running site lacked its manifest list or ledger](backup-needs-lost-state-blobs.md)
- [`backup` exited with 0 without the branches that release 0.5.0 had archived](backup-omits-branches-of-0-5-0.md)
- [`backup` omitted the archived branches](backup-omitted-archived-branches.md)
- [A backup made a failed import healthy once its manifest was pruned](backup-revives-pruned-import.md)
- [Behind an MTU black hole, a tower got no new session](black-hole-blocks-key-exchange.md)
- [Acknowledged deltas expired with their branch](branches-expire-with-deltas.md)
- [The C client's largest timeout overflowed](c-timeout-overflows.md)
- [Calibration doubled the handoffs of an ordinary model](calibration-multiplies-handoffs.md)
- [A canary reached the whole fleet](canary-admits-whole-fleet.md)
- [A rolled-back canary's pending delta was folded into the restored weights](canary-delta-enters-restored-weights.md)
- [An import that canaries served vanished with the core's disks](canary-import-lost-in-recovery.md)
- [An import with another class or feature skipped the comparison with the current pair](changed-schema-skips-comparison.md)
- [The chaos scenario published a model that the core had to refuse](chaos-import-ignores-drift.md)
- [A chaos run that misses `rollback_count`](chaos-rollback-count.md)
- [An unreadable blob on the leader stopped all rounds](child-hides-unreadable-blob.md)
- [Child processes wrote tracebacks into the JSON log](child-process-logs-traceback.md)
- [A class that the tower model cannot predict broke the class-order check](class-order-beside-an-unpredictable-class.md)
- [Failed requests and HTTP fallbacks were not counted](client-failures-not-counted.md)
- [Clients could delete a tower's watermark](clients-can-delete-watermark.md)
- [Closed HTTP connections evicted an open one](closed-connections-evict-open-one.md)
- [A local user without access could post outcomes from a socket that it then closed](closed-socket-passes-outcome-access.md)
- [Three core nodes dissolved each other's new clusters](cluster-rebuild-livelock.md)
- [A coarse answer lost the hub model's mask](coarse-answer-hides-mask.md)
- [A hub machine logged `damaged_blobs_deleted` without a disk fault](collected-blob-counted-as-damaged.md)
- [A rollback that exited with 0 was lost with the core's disks](command-confirmed-without-hub.md)
- [A command directly after the hubs' return was reported as unconfirmed](command-unconfirmed-after-hubs-return.md)
- [Commands built on the status of a recovering core](commands-built-on-a-recovering-core.md)
- [A schema that was accepted as compatible failed every request](compatible-schema-breaks-clients.md)
- [Two backups into one directory could not be restored](concurrent-backups.md)
- [A later push reverted an interrupted push that every node had confirmed](confirmed-push-reverted-later.md)
- [Nodes confirmed settings that they did not apply](confirmed-settings-not-applied.md)
- [A copied hub file cut off a tower that was moved while it was offline](copied-file-drops-moving-tower.md)
- [`certificate_not_installed` stayed after the credentials were copied](copied-key-keeps-condition.md)
- [Copies concentrated a tower's rows on one worker](copies-break-rotation.md)
- [The core evaluated imports and small rounds in its own process](core-evaluates-models-in-process.md)
- [A rebuilt hub contradicted verdicts that the core recalled](core-recalls-lost-verdicts.md)
- [Costs of 128 classes took eight times the reported CPU](costs-of-many-classes-overload-tower.md)
- [The core repeated a crashed child's work in its own process](crashed-fold-repeated-in-core.md)
- [A model that crashed during a call kept ending the other generations](crashing-call-ends-other-generations.md)
- [With one link between core nodes down, a long recovery never ended](cut-link-restarts-recovery.md)
- [A step of the core's clock lost an acknowledged delta](cutoff-trusts-core-clock.md)
- [A region's wrong clock lost an acknowledged delta](cutoff-trusts-regional-clocks.md)
- [Damaged generations stayed retained, and `backup` failed](damaged-generation-fails-backup.md)
- [A dead machine's last report kept deleting a tower's activation record](dead-machine-keeps-reporting-a-move.md)
- [A dead site delayed a rollback by more than 15 s](dead-site-delays-rollback.md)
- [A tower logged a traceback after a clock step of 1,300 hours](deadline-overflow.md)
- [The decision log had gaps without a note](decision-log-gaps-without-note.md)
- [The documented removal of a decision type always failed](decision-type-cannot-be-removed.md)
- [Declared classes renamed a classifier's own classes](declared-classes-relabel.md)
- [A declared kind applied softmax twice to the other model](declared-kind-squashes-probabilities.md)
- [One short row closed a connection with a declared schema](declared-width-closes-connection.md)
- [Learning removed the class weights of a deep tree](deep-tree-loses-class-weights.md)
- [A bad hub model that was published twice was rolled back to itself](deferred-rollback-restores-bad-import.md)
- [`delta show` said `archived` for a branch that no archive held](deleted-branch-shown-as-archived.md)
- [A delta became stale while its hub asked the core, and was admitted](delta-aged-during-lookup.md)
- [A backlog of deltas filled a hub's disks, and the hub never recovered](delta-backlog-fills-hub.md)
- [A delta was in two retained generations after a core loss](delta-in-two-generations.md)
- [An import took a hub's reserve for folds, and frozen weights inflated it](delta-reserve-gaps.md)
- [Copies and descendants of an unhealthy import were healthy](descendants-of-unhealthy-import-healthy.md)
- [Replacing the core's disks one at a time dropped a queued import](disk-replacement-drops-queued-import.md)
- [A download made escalations late on a slow uplink](download-fills-slow-uplink.md)
- [An earlier fleet file undid confirmed settings without being asked to](earlier-fleet-file-undoes-settings.md)
- [A machine with a lost disk ended the hold of deltas, and one was folded twice](emptied-machine-ends-delta-hold.md)
- [A hub machine with a lost disk ended a recovery, and a confirmed command was lost](emptied-machine-loses-command.md)
- [A fold into an import with an empty ledger still replaced the tip](empty-ledger-replaces-tip.md)
- [An empty line or `OPTIONS *` made the next HTTP request a fallback](empty-line-ages-next-http-request.md)
- [`restore` succeeded without a generation](empty-restore-succeeds.md)
- [An empty tower waited although its hub served its last generation](empty-tower-awaits-hub-download.md)
- [`evaluate` ignored options for a generation](evaluate-ignores-options.md)
- [An example row disabled the class-order and precision checks](example-row-replaces-probe-rows.md)
- [`exclude` reported a recovery that never ran](exclude-reports-false-recovery.md)
- [`exclude` undid the commands that only that hub had stored](excluded-hub-commands-undone.md)
- [A saturated site admitted no handshake once some had timed out](expired-handshakes-starve-later-ones.md)
- [An expired manifest hid that a ledger descends from release 0.2](expired-manifest-hides-inexact-ledger.md)
- [`export` failed at a restart of the core, and `restore` gave up during its recovery](export-does-not-retry.md)
- [Fleets that began with 0.4.3 took each other's exports for their own](export-of-another-fleet-counts-as-own.md)
- [Deltas expired if an export was published before its generation returned](export-published-before-return.md)
- [Failed calls had effects](failed-calls-have-effects.md)
- [A `publish` that did not fit filled the core's disks for good](failed-publish-fills-disk.md)
- [Failed rows were scored as action 0](failed-rows-scored-as-right.md)
- [A failing archive lost generations and stopped blob repair](failing-archive.md)
- [A `rollback` whose attempts failed slowly did not return](failing-rollback-never-returns.md)
- [Simulation seeds that failed](failing-simulation-seeds.md)
- [The fallback to a missed rollback kept a tower from a target that fitted](fallback-blocks-target.md)
- [A rebooted full tower activated a rolled-back generation that it had never run](fallback-serves-rolled-back.md)
- [An export that was no better than a constant was served](faulty-export-served.md)
- [The faulty forest was served if it was exported without ZipMap](faulty-forest-without-zipmap-served.md)
- [Naming the classes dropped their action costs](first-class-names-drop-costs.md)
- [The first import was not validated](first-import-not-validated.md)
- [The first tower with traffic could fail a trial alone](first-tower-fails-trial-alone.md)
- [A flat row reached the wrong inputs](flat-row-wrong-inputs.md)
- [Ordinary fleet changes stranded a tower](fleet-changes-strand-a-tower.md)
- [float16 was not checked on the fleet's rows](float16-unchecked.md)
- [A reload during an HTTP flood closed connections](flood-outlasts-the-drain.md)
- [A final fold that only the other site's archive had was repeated](fold-in-the-other-archive-repeated.md)
- [`rollback --to` released another deployment's archived models](foreign-archive-released.md)
- [`backup` and `fleet migrate` deleted the operator's files](foreign-files-deleted.md)
- [A forest failed on the rows on which all trees agree](forest-fails-on-unanimous-rows.md)
- [A forest's action differed from its label on tied votes](forest-tie-differs-from-label.md)
- [Nodes forgot revocations](forgotten-revocations.md)
- [An old backup or disk pinned a generation again](forgotten-unpin.md)
- [A forked client returned another process's decisions](fork-swaps-answers.md)
- [A forked C client got its parent's results](forked-child-gets-results.md)
- [`status` listed no problem while the only site's disk was full](full-core-disk-unreported.md)
- [Two full hub disks kept a rollback from healthy towers](full-hub-disks-block-rollback.md)
- [A node got no generation through a parent with a full disk](full-parent-serves-no-generation.md)
- [A full queue shed a quiet client's row](full-queue-sheds-quiet-client.md)
- [A site with a full disk took the lead from one that could write](full-site-takes-the-lead.md)
- [A tower with a full disk deleted its previous model, and then could not roll back](full-tower-deletes-rollback-weights.md)
- [A full tower did not activate a rollback that a later generation had followed](full-tower-misses-rollback.md)
- [A full watermark disk stopped a restored core node at its start](full-watermark-disk-stops-core.md)
- [Generation 1 was issued twice](generation-1-issued-twice.md)
- [`generations` sometimes listed no released row, and no old pin](generations-lists-no-release.md)
- [A GPU hub did not mark an integer divisor of 0](gpu-integer-divisor-of-zero.md)
- [A core that grew to three nodes dropped the generations of its first site](growing-core-drops-generations.md)
- [A gzip body with several members was refused](gzip-members-dropped.md)
- [A client that closed its sending side lost its unread decisions](half-close-loses-decisions.md)
- [A handover confirmed outcomes and dropped them](handover-confirms-and-drops-outcomes.md)
- [A reload or restart left no process, socket or port](handover-fails-after-commit.md)
- [A handover lost a delta in mid-write, and biased the sample](handover-loses-delta-and-count.md)
- [A hanging archive blocked rollbacks and commits](hanging-archive.md)
- [A hold suspended the checks of the released import](hold-suspends-released-import.md)
- [Ledgers grew while one hub machine was down](horizon-needs-three-machines.md)
- [A hub called an unfolded delta folded, and its tower deleted the last copy](horizon-passes-unfolded-delta.md)
- [An hour-of-day input drifted at midnight](hour-input-reports-drift.md)
- [An HTTP client that closed its sending side got no response](http-half-close-loses-responses.md)
- [A hub that reached only the follower blocked a recovery](hub-behind-follower-blocks-recovery.md)
- [Hub machines copied two generations for ever, and deltas waited](hub-copies-superseded-generation-repeatedly.md)
- [An import of a hub model cost deltas and backups after a core loss](hub-model-import-loses-deltas.md)
- [A push removed a hub with unfolded deltas](hub-removal-loses-deltas.md)
- [A hub could not be removed after a tower had missed its move](hub-removal-refused-after-late-move.md)
- [A `hub_trainer` could end the site, leak its workers, or lose every update](hub-trainer-exit-and-cleanup.md)
- [A `hub_trainer` plug-in that blocked or exited stopped all learning](hub-trainer-stops-folds.md)
- [A node whose disk hung did not apply a revocation](hung-disk-delays-revocation.md)
- [An idle core did not notice the loss of its quorum](idle-core-misses-lost-quorum.md)
- [Idle guests took the whole share of transfers (partly open)](idle-guests-starve-sync.md)
- [A fleet that booted from images ignored the newer commands of its backup](image-overrides-newer-backup.md)
- [The commands of an image from before the first `publish` overrode a backup's](image-without-generation-overrides-backup.md)
- [A bad import was compared with itself](import-compared-with-itself.md)
- [An import discarded the period's outcomes](import-discards-outcomes.md)
- [An import during a training lost the period's outcomes](import-during-training-loses-outcomes.md)
- [An import could wait without being in the queue](import-waits-outside-queue.md)
- [`backup` succeeded without a lost generation](incomplete-backup-succeeds.md)
- [After an upgrade from 0.2, a recovery dropped the only generations with some deltas](inexact-ledger-drops-deltas.md)
- [int8 changed 40% of the actions while `publish` reported none](int8-chosen-without-evidence.md)
- [One row ended the process that evaluated it](integer-division-ends-process.md)
- [An interrupted push permitted a forced move](interrupted-push-permits-forced-move.md)
- [An interrupted rotation left certificates that `revoke` did not know](interrupted-rotation-hides-certificates.md)
- [A site that reached only the witness kept the lead](isolated-site-keeps-the-lead.md)
- [After a jump of numbers, hubs took new deltas for old ones](jump-counts-as-delta-age.md)
- [Keeping the outcome sample stalled decisions](kept-sample-stalls-decisions.md)
- [A kept decision type was recalibrated for costs that had not changed](kept-type-recalibrated-for-old-costs.md)
- [A brief memory shortage refused an import](killed-child-counts-as-crash.md)
- [A large export failed because of a file in the working directory](large-export-fails.md)
- [Writing a large hub model cost the leader its lease](large-fsync-ends-lease.md)
- [A large HTTP request was labelled `local` after any wait](large-http-request-labelled-local.md)
- [A large hub never got settings or revocations](large-hub-gets-no-settings.md)
- [One large request made other clients late](large-request-delays-others.md)
- [A small budget between the sites stopped learning once the state had grown](large-state-on-a-small-core-budget.md)
- [The fallback of a stalled tower is late](late-fallback-of-a-stalled-tower.md)
- [A returning hub's final fold was taken for a void one](late-final-fold-taken-for-void.md)
- [A late HTTP answer was labelled `local`](late-http-answer-labelled-local.md)
- [A later import with the same fault was healthy, and ended `import_suspect`](later-import-ends-suspicion.md)
- [Learned generations were worse than their parents](learned-generation-worse-than-parent.md)
- [The LightGBM recipe was refused with real cell IDs](lightgbm-recipe-refused.md)
- [Any local user could train the model over HTTP](local-user-posts-outcomes.md)
- [A tower with a round trip above 750 ms got no generation](long-round-trip-never-syncs.md)
- [A rebooted tower with a long round trip stayed `not_ready` while the core or another hub was absent](long-round-trip-reboot-stays-not-ready.md)
- [Tests whose limits had been loosened](loosened-escalation-tests.md)
- [After the accepted loss of an archive, every `backup` failed](lost-archive-fails-every-backup.md)
- [A generation that three core nodes had lost blocked `backup` and `rollback`](lost-generation-blocks-backup.md)
- [The final fold of a lost hub was repeated while no archive was reachable](lost-hub-fold-repeated-without-archive.md)
- [A lost ledger blocked the import of its generation's export](lost-ledger-blocks-publish.md)
- [A lost patch kept a branch out of the archive, and stopped learning](lost-patch-blocks-archive.md)
- [One corrupt receipt made `delta show` fail for all older deltas](lost-receipt-hides-deltas.md)
- [Lost samples blocked `publish`](lost-samples-block-publish.md)
- [After a core loss, trusted rows were read in their old order](lost-trusted-schema-misorders-rows.md)
- [A recovering core read manifests without pacing](manifest-reads-not-paced.md)
- [A classifier with 128 classes was refused as random](many-classes-refused.md)
- [A mask in or before the last layer was lost](mask-before-last-layer-lost.md)
- [A mask was lost in a mean that a matrix product computes](mask-lost-in-matrix-product.md)
- [The nodes for masks kept a model off the GPU](mask-nodes-refused-on-gpu.md)
- [A masked class was chosen](masked-class-chosen.md)
- [A logit mask of -1e9 disabled verification](masked-class-disables-verification.md)
- [Models that mask classes with -inf never escalated](masked-logits-never-escalate.md)
- [A new category's default failed every old client](mean-default-is-no-category.md)
- [`fleet migrate` kept the old alerts, and accepted a budget with which the new daemons exit](migrate-leaves-old-deployment.md)
- [The manifests of missed generations kept a release from a tower](missed-manifests-strand-tower.md)
- [A missed push replaced a copied certificate by an expired one](missed-push-installs-old-certificate.md)
- [A missing, empty or unmarked archive counted as read](missing-archive-counted-as-read.md)
- [A hub that lacked one manifest reported no release, and confirmed commands were lost](missing-manifest-hides-release.md)
- [A published model read a file from each process's working directory](model-reads-outside-file.md)
- [A model that is undefined on [0, 1) was refused](model-undefined-on-synthetic-rows.md)
- [A late verdict raised no alert, and the scrape targets were never updated](monitoring-files.md)
- [Behind an MTU black hole, a hub got nothing from the core](mtu-black-hole-blocks-core-links.md)
- [A request without an issue time counted from its read](native-arrival-is-read-time.md)
- [A witness whose etcd could not start kept both sites without a quorum](nearly-full-witness-blocks-quorum.md)
- [One datagram ended a hub worker](nested-escalation-ends-worker.md)
- [Two documented procedures left the fleet stuck](new-deployment-on-old-disks.md)
- [A new fleet without one hub machine could add no tower](new-fleet-adds-no-tower.md)
- [No machine took over submission in a hub that reached only the follower](no-takeover-through-follower.md)
- [One generation number got two contents](number-issued-twice.md)
- [Integer labels were read as class names](object-labels-read-as-names.md)
- [After an upgrade, `revoke` from an old `authority/` missed the node's certificate](old-authority-after-upgrade.md)
- [After an upgrade, an old backup paused releases again](old-backup-repeats-pause.md)
- [An old core disk or a backup made a failed import healthy again](old-disk-forgets-rejection.md)
- [An old core disk brought back old verdicts, and later generations had none](old-disk-keeps-old-verdicts.md)
- [After an old core disk, a rejection restored an old baseline](old-disk-restores-stale-baseline.md)
- [An old core disk brought back the samples that a rollback had discarded](old-disk-revives-samples.md)
- [A site of 0.3.0 exits when an upgraded site commits](old-site-exits-during-upgrade.md)
- [During an upgrade, one link down stopped all commits](old-site-without-link-to-raft-leader.md)
- [A recovery made a generation of release 0.2 a tip, and learning stopped](old-tip-stops-learning.md)
- [An older command undid a later, confirmed one](older-command-undid-a-later-one.md)
- [A recovery could erase a suspicion with an older refutation](older-refutation-erases-suspicion.md)
- [One decision type's model failed the other's requests and dropped its outcomes](one-head-fails-the-other.md)
- [One of two towers could hide a worse import](one-of-two-towers-hides-worse-import.md)
- [One of two towers could pass a bad hub model](one-of-two-towers-passes-bad-hub-model.md)
- [The core folded one replaced lineage per period](one-replaced-lineage-per-period.md)
- [One tower's labels rolled back a healthy import](one-tower-decides-validation.md)
- [A machine behind a one-way partition blocked its hub's activations](one-way-machine-blocks-activation.md)
- [JSON and metrics gave 0 for unknown figures](outage-figures-are-zero.md)
- [Outcomes by ID stalled all decisions](outcomes-by-id-stall-decisions.md)
- [Accepted outcomes were lost when a client closed](outcomes-lost-at-close.md)
- [A rebuilt hub accepted a delta that it had refused as an outlier](outlier-refusal-forgotten.md)
- [An interrupted snapshot kept a tower from a generation that fitted on its disk](partial-ancestor-blocks-tower.md)
- [A partial `publish` changed what it called kept](partial-publish-changes-kept-parts.md)
- [A pipelined HTTP request was labelled `local` after any wait](pipelined-http-request-labelled-local.md)
- [Verification ran only on rows that saturate the model](probe-misses-real-units.md)
- [A shadow or a held import reached all towers unchecked](promotion-skips-checks.md)
- [`fleet pull` kept the file `unpublished`](pull-keeps-unpublished-file.md)
- [A renewal in an old deployment directory reinstated a revoked key](pull-reinstates-revoked-key.md)
- [`fleet pull` removed the watermark directories of `fleet migrate`](pull-removes-watermarks.md)
- [A push deleted a site's signing key and never returned it](push-does-not-return-signing-key.md)
- [A push from an old deployment directory undid later changes](push-from-old-directory.md)
- [A push gave up on a tower with a small budget](push-gives-up-on-slow-tower.md)
- [A push with nothing to revert reported success for nodes that had refused it](push-hides-unconfirmed-nodes.md)
- [A push revoked deleted towers unasked, and forced a move on a new watermark](push-revokes-and-forces-too-readily.md)
- [A queued import blocked `publish --skip-canary`](queued-import-blocks-skip-canary.md)
- [A failover dropped a queued import](queued-import-lost-in-failover.md)
- [A waiting import undid the schema of the one before it](queued-publish-uses-old-schema.md)
- [A short loss of quorum made `rollback` fail](quorum-loss-fails-rollback.md)
- [Random loss lowered the MTU of a fast link](random-loss-lowers-mtu.md)
- [A recovery continued below the random skip of an earlier one](random-skip-above-later-recovery.md)
- [A retry discarded what the core had read from the hubs](read-back-discards-download.md)
- [A read-back skipped a faster hub that had the weights](read-back-skips-faster-hub.md)
- [A read error deleted intact blobs](read-error-deletes-blobs.md)
- [A read error during a recovery deleted a pinned generation](read-error-in-recovery-deletes-pin.md)
- [Eight seconds of failed reads lost acknowledged deltas](read-error-loses-delta.md)
- [The skip after a reboot was mistaken for a loss, and for elapsed generations](reboot-skip-counts-as-loss.md)
- [A rebooted tower served an older generation](rebooted-tower-goes-back.md)
- [A rebuilt hub refused an acknowledged delta, or accepted a refused one (partly open)](rebuilt-hub-contradicts-verdict.md)
- [The history blamed the wave that had passed](record-blames-first-wave.md)
- [A jump of numbers ended a deferred validation](recovery-drops-deferred-validation.md)
- [`rollback --to` after a core loss skipped a validation](recovery-drops-inactive-validation.md)
- [After a core loss, a failed trial no longer rolled an import back](recovery-ends-enforced-trial.md)
- [A hub machine logged `recovery_finished` without its copies](recovery-finishes-without-copies.md)
- [A recovery's jump gave a delta the minimum weight after a later jump](recovery-jump-lowers-delta-weight.md)
- [A recovery released a withheld canary to all towers](recovery-releases-withheld-canary.md)
- [A recovery released another model in place of a lost rollback target](recovery-replaces-lost-rollback-target.md)
- [A generation with a refolded delta returned](refolded-generation-adopted.md)
- [Status 503 came without an overload](refusals-without-overload.md)
- [A refused push had already taken a hub out of the quorum](refused-push-shrinks-hub-set.md)
- [A refused repetition of a held import blocked `promote`, and a rejected round skipped the trusted rows](refused-repetition-blocks-promote.md)
- [A backup or an old core disk made a refuted import suspect for good](refuted-suspicion-returns.md)
- [A core that shrank to one site and grew again lost its pins and validation rows](regrown-core-discards-newer-state.md)
- [`rehome-tower` moved nothing without the tower's credentials](rehome-without-credentials.md)
- [A held import that failed its validation was committed again, without end](rejected-hold-returns.md)
- [Rows that a model rejects delayed other clients](rejected-rows-delay-others.md)
- [A hub suspended the released generation, and never the canary](released-generation-suspended.md)
- [`remove-tower` deleted the next entry's comment](remove-tower-deletes-comments.md)
- [A removed hub's package stopped the settings sync between core nodes](removed-hub-package-blocks-sync.md)
- [The core awaited a removed hub, and confirmed nothing](removed-hub-stays-in-quorum.md)
- [Two removed core nodes formed a second core beside the single site](removed-nodes-form-second-core.md)
- [A pushed change of a hub's ID stopped its learning and its revocations](renamed-hub-stops-learning.md)
- [A hub file without names hid reordered features](reordered-features-accepted.md)
- [A repeated `remove-tower --push` sent nothing](repeated-member-command-sends-nothing.md)
- [A push that was repeated after an interruption kept settings that cut a node off](repeated-push-keeps-bad-settings.md)
- [A later import ended the deferred validation of an earlier one](replaced-import-never-validated.md)
- [A site with a replaced disk never got the refusals of outliers](replaced-site-lacks-outlier-refusals.md)
- [One tower's report disabled every push](reported-version-blocks-pushes.md)
- [On the smallest core budget, reports made a running hub count as down](reports-saturate-control-share.md)
- [A request that was pipelined behind an `h2c` upgrade offer got no response](request-behind-upgrade-offer-is-dropped.md)
- [On a small core budget, a leader that could not write kept the leadership](resigned-leader-keeps-leading.md)
- [A restart confirmed settings that the node had reverted](restart-confirms-reverted-settings.md)
- [A restart during a recovery undid `exclude`](restart-forgets-exclusion.md)
- [After a restart, a hub machine and the core first hashed every branch tip](restart-hashes-all-tips.md)
- [A restart of the core skipped the hubs stage](restart-skips-hubs-stage.md)
- [A restart under systemd gave wrong labels and lost connections](restart-under-systemd.md)
- [A restarted hub machine delayed a rollback by 30 s](restarted-machine-delays-rollback.md)
- [Six clean restarts dropped a queued import](restarts-drop-queued-import.md)
- [`restore` dropped the verdicts and scores of the backup](restore-drops-verdicts.md)
- [A backup with many tensors could not be restored](restore-exceeds-call-size.md)
- [`restore` exited with 0 after restoring nothing](restore-of-nothing-succeeds.md)
- [`restore` repeated a backup's pause, but not its rollback](restore-skips-rollback.md)
- [A restored core recovered without a hub that was added after its image](restored-core-ignores-added-hub.md)
- [A restored core that no hub had reached obeyed a revoked operator](restored-core-obeys-revoked-operator.md)
- [A failed push to a restored core reverted the fleet to the core's image](restored-core-reverts-confirmed-settings.md)
- [Restored models claimed the deltas of another generation](restored-models-claim-other-deltas.md)
- [A re-homed tower that was restored from an image served an older generation](restored-moved-tower-goes-back.md)
- [A node that is restored from before `rotate ca` never reconnects (open)](restored-node-lacks-new-authority.md)
- [A tower that is restored from before its move never finds its hub](restored-tower-calls-former-hub.md)
- [After one read error at its start, a tower waited for its hub](resume-not-retried.md)
- [A restarted tower deleted its previous model](resumed-tower-deletes-previous-model.md)
- [`retire-keys` on a recovering core retired the key after generation 0](retire-keys-during-recovery.md)
- [An operator with a retired certificate got no cause](retired-operator-gets-no-cause.md)
- [The documented retraining failed](retraining-commands-fail.md)
- [TCP retransmissions took a hub's core link over its budget](retransmissions-exceed-core-budget.md)
- [A retried promote was not in the audit log](retried-promote-not-audited.md)
- [A retried `rollback` went back two imports](retried-rollback-went-back-twice.md)
- [A repeated recovery attempt hid the error of the last one](retry-hides-recovery-error.md)
- [A hub kept reading a healthy site through the other one](returned-site-read-through-relay.md)
- [A tower that returned from an outage moved to its standby](returning-tower-moves-to-its-standby.md)
- [`revoke` missed certificates that only another copy of the directory had issued](revoke-misses-unrecorded-certificates.md)
- [Revoked or removed keys still worked](revoked-keys-still-work.md)
- [A revoked operator's queued import was released](revoked-operator-import-commits.md)
- [After a lost import, a later `rollback` restored the generation that it should withdraw](rollback-after-lost-import-changes-nothing.md)
- [After an upgrade, `rollback` discarded the healthy generation before an interrupted import](rollback-after-upgrade-misses-import.md)
- [`rollback` exited with 0 although no hub stored its weights](rollback-confirmed-without-weights.md)
- [A `rollback` that waited for a recovery discarded the healthy released generation](rollback-during-recovery-misses-canary.md)
- [`rollback` restored a suspect generation without saying so](rollback-hides-suspicion.md)
- [With two hub machines down, towers activated no rollback](rollback-needs-two-machines.md)
- [A rolled-back hub model returned with the next learned generation](rolled-back-hub-model-returns.md)
- [Four seconds of outlying rows stopped a tower's escalations](row-size-estimate-stops-escalations.md)
- [Rows files were misread without an error](rows-file-misread.md)
- [A safetensors tower model read the first input instead of its own](safetensors-tower-reads-wrong-input.md)
- [A saturated leader lost its towers, and then its lease](saturated-leader-loses-its-towers.md)
- [`delta show` said `saved` for a delta with one copy](saved-without-copy.md)
- [A large schema disconnected every native client](schema-exceeds-frame.md)
- [Screening refused healthy deltas after drift](screening-refuses-drift.md)
- [A second fault in a long transfer got almost no retry](second-fault-gets-no-retry.md)
- [A second jump of numbers gave a recent delta the minimum weight](second-jump-lowers-delta-weight.md)
- [A second waiting import replaced a later `publish --skip-canary`](second-waiting-import-replaces-newer.md)
- [Smaller faults in storing and serving settings](settings-store-leads.md)
- [A shadow's download stopped learning, and learning restarted that download](shadow-download-and-learning.md)
- [A sigmoid, a reshape or an ensemble hid a mask](sigmoid-hides-mask.md)
- [The simulated operator never deleted an unreadable delta on a hub](simulated-operator-keeps-unreadable-delta.md)
- [The simulation's checker raised KeyError for an archived branch](simulation-reads-archive-before-state.md)
- [The outage of one site multiplied the reports of the other](site-outage-multiplies-reports.md)
- [A tower that escalated downloaded at 4% of its link if its uplink delivered packets in bursts](slotted-uplink-slows-download.md)
- [`delta show` never answered once the search of the archive took over 3 s](slow-archive-search-never-answers.md)
- [A slow HTTP client prolonged a restart](slow-client-prolongs-restart.md)
- [On a core link far below its budget, a hub's download stopped advancing](slow-core-link-repeats-download.md)
- [A hub model that missed most deadlines stayed released](slow-hub-model-passes-on-votes.md)
- [Slow JSON numbers delayed other clients](slow-json-numbers-delay-others.md)
- [One slow hub machine delayed rollbacks, downloads and deltas](slow-machine-delays-rollback.md)
- [Reading a large model back blocked rollbacks for 53 minutes (open for one hub)](slow-read-back-blocks-rollback.md)
- [On a slow core-to-core link, `rollback` failed and committed afterwards](slow-rollback-fails-and-commits.md)
- [The slowest hub's budget limited every read-back](slowest-hub-limits-read-back.md)
- [With a small `batch_rows`, an imported model did not learn a rare class](small-batches-miss-rare-class.md)
- [Small, valid budgets carried no delta, rollback or relayed batch](small-budgets-carry-nothing.md)
- [Any small commit discarded a fold in progress](small-commits-discard-folds.md)
- [A small step discarded acknowledged deltas](small-step-discards-deltas.md)
- [A hub machine's snapshot vouched for its old verdicts](snapshot-restores-verdicts.md)
- [A machine's snapshot restored its watermark, and a tower went back](snapshot-restores-watermark.md)
- [A watermark's spare lacked the blocks for a write to a full file system](spare-file-lacks-blocks.md)
- [A spare took the last free blocks, and the other watermark files were never created](spare-starves-first-write.md)
- [An old refusal kept two core nodes from forming a cluster](stale-refusal-blocks-core.md)
- [After a hub stall, a download made an idle tower's next row late](stalled-download-delays-first-row.md)
- [A tower whose data disk hung did not roll back](stalled-tower-disk-blocks-rollback.md)
- [Stalled uploads delayed other clients' outcomes in a reload](stalled-uploads-delay-a-handover.md)
- [Bugs where a tower's two hubs meet](standby-role-changes.md)
- [The state outgrew etcd's request limit](state-exceeds-etcd-limit.md)
- [`status` on a saturated core, and a full round](status-on-a-saturated-core.md)
- [`status QUERY` showed a follower's view](status-query-reads-follower.md)
- [An exception in a step left rows without a decision](step-exception-strands-rows.md)
- [Towers that could not activate kept a weak import released](stuck-towers-outvote-failure.md)
- [A surge still rejected an import after a restart, or one with a larger hub model](surge-after-restart-rejects-import.md)
- [A surge, two outages or discarded labels rejected a healthy import](surge-rejects-import.md)
- [A bad hub model was healthy while only one tower contradicted it](suspect-import-called-healthy.md)
- [After an old core disk or a `restore`, a suspect import was healthy](suspicion-lost-with-old-disk.md)
- [Swapped classes passed if a model answered no synthetic row](swapped-classes-of-a-rare-class-model.md)
- [A harmful temperature passed the cost test by chance](temperature-passes-by-chance.md)
- [A tree with many features never escalated](tied-confidences-never-escalate.md)
- [An archived branch of release 0.5.0 went unnoticed if its mark was lost before the upgrade](tip-marks-lost-before-upgrade.md)
- [`--detach` kept its output open, a query ended with its site, and a read-only disk prevented a start](tower-commands-and-read-only-start.md)
- [A hub accepted a generation and a tower ID on a tower's word](tower-names-false-generation.md)
- [A tower model read the wrong input](tower-reads-wrong-input.md)
- [A tower could inflate its hub's report](tower-report-without-size-limit.md)
- [A full tower did not store the model that a rollback had restored from memory](tower-write-back-never-evicts.md)
- [Towers stayed with a revoked, retired or cut-off hub](towers-stay-with-a-revoked-hub.md)
- [An outage or a pause ended a trial](trial-clock-runs-without-reports.md)
- [A trial without traffic held every fold](trial-without-traffic-holds-folds.md)
- [Generations were validated on trusted rows with the wrong columns](trusted-rows-of-another-schema.md)
- [A large request at an activation made another caller late](two-model-calls-after-activation.md)
- [An export that was given as TYPE=FILE lost its metadata](typed-export-drops-gates.md)
- [One outcome with an unknown ID stopped training](unanswerable-outcome-stops-training.md)
- [Folds that left the tower model unchanged were taken for each other](unchanged-tower-model-merges-branches.md)
- [An unconfirmed first `publish` kept the file `unpublished`](unconfirmed-publish-keeps-marker.md)
- [The core committed a state that it could not decode](undecodable-state-committed.md)
- [An improbable class counted as masked](underflow-counts-as-mask.md)
- [`rollback` skipped the newest healthy generation after a rollback was undone](undone-rollback-skips-generation.md)
- [One host's unfinished handshakes delayed all new sessions](unfinished-handshakes-delay-sessions.md)
- [`exactly_once` violations of shortened lab runs](unfolded-deltas-of-short-lab-runs.md)
- [Nodes confirmed settings that they had not tried or stored](unproven-settings-confirmed.md)
- [`retire-hub` and `backup` ignored the folds that were not read back](unread-folds-removed-and-not-backed-up.md)
- [One unreadable file in the archive's queue stopped a site's repair](unreadable-archive-queue-stops-repair.md)
- [A hub machine logged `damaged_blobs_deleted` for blobs that it kept](unreadable-blob-logged-as-deleted.md)
- [One unreadable file stopped a tower's uploads, or a hub machine's recovery](unreadable-file-blocks-node.md)
- [One unreadable or lost file stopped garbage collection](unreadable-file-stops-collection.md)
- [One unreadable manifest kept a hub machine out of service](unreadable-manifest-stops-hub-machine.md)
- [A hub with an unreadable release looked like a new fleet](unreadable-release-looks-like-new-fleet.md)
- [An old disk and a lagging peer replaced a newer, unreadable release](unreadable-release-replaced-by-old-disk.md)
- [A read error and one old disk lost acknowledged deltas](unreadable-verdicts-replaced-by-old-disk.md)
- [Most rounds of a model with unscaled features were rejected](unscaled-model-rounds-rejected.md)
- [Deltas destroyed weights that read unscaled features](unscaled-weights-cannot-learn.md)
- [Unseen IDs could escalate most rows of a tree model](unseen-ids-escalate.md)
- [A hub machine could query its towers' decision logs](unsigned-decision-queries.md)
- [`decisions --until` omitted earlier decisions](until-omits-same-millisecond.md)
- [The upgrade check counted confident rows as missed escalations](upgrade-check-counts-confident-rows.md)
- [The upgrade check counted compact rows as changed answers](upgrade-check-counts-reduced-precision.md)
- [The last step of an upgrade undid a push that was made during it](upgrade-push-undoes-settings.md)
- [An upgrade removed checks from a rollout that 0.5.0 had begun](upgrade-unchecks-rollout.md)
- [An upgrade during a read-back held deltas although the archives were intact](upgrade-waits-for-archive-marker.md)
- [A void fold took its lineage's only weights with it](void-fold-loses-its-base.md)
- [A waiting publish cancelled a confirmed import after a reboot](waiting-publish-cancels-import.md)
- [A full tower that awaited its lower bound deleted the model that it had run](waiting-tower-deletes-own-model.md)
- [Votes were counted over the wrong towers](waves-follow-labels.md)
- [Learning restarted from the served weights after 32 withheld rounds](withheld-rounds-lose-their-chain.md)
- [The witness served blobs to every role](witness-serves-blobs.md)
- [Service that stays poor after an overload](worker-drops-count-as-link-loss.md)
- [A lack of resources on a hub machine counted against a model or lost answers](worker-resource-limits.md)
- [Workers kept retrying a rejected canary](workers-retry-a-rejected-canary.md)
- [Two hub workers shared one CPU](workers-share-one-cpu.md)
