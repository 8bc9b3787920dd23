# A restored core that no hub had reached obeyed a revoked operator

Left open by the fix for [forgotten revocations](forgotten-revocations.md), whose author noted it. The operator could `exclude` every
hub, or `publish` a first generation to an empty core, and then run any command.

**Cause.** Only hubs returned revocations, and both commands end the wait for hubs. A certificate was all that they required.

**Fix.** Until two machines of a hub have reported, the core refuses both. The command then signs the revocations of the fleet file, with
a nonce of each core process, by the certificate authority's key. The core adopts them, and accepts the repeated call. Whoever holds that
key can issue certificates anyway. Core nodes store the statement and forward it to a peer that was down.

An image that includes its watermark needs no recovery, so the first fix missed it. It looks like a reboot. After one, the same check guards
every command that commits, and a hub machine's report counts only once the core has that machine's revocations.

**Rejected.** Requiring a push first: a revoked operator can replay a package from before the revocation, and an automatic push would send
unrelated edits. Refusing queries too: `status` is the only diagnosis of this state, and a core without hubs holds nothing newer than
its image, which that operator was entitled to read. A revocation in the watermark: a restore empties it.

**Cost.** Without `authority/`, a command needs one connected hub, also after a mere reboot of the core. Method `settings.revocations.v1`, and the file
`revocation-statement`. A hub that missed the revoking push still counts as a report.

**Open.** While no running node holds a revocation, the core cannot know of it, and answers that operator. Waiting for every hub would
block the queries, and after a mere reboot every command, for as long as one is absent.

**Test.** tests/core/recovery/test_revoked_operator.py, test_revocations.py beside it, and tests/settings/test_statements.py. The expected failures in
tests/settings/test_lost_revocations.py show the open cases.

## The redesign

The open case needed the revocation at a quorum, and a core that serves nobody until it has read that quorum.

| Option | Outcome |
| --- | --- |
| The revoked serials in the hubs' records | Up to 10,000 serials in every write to every machine, and unsigned |
| The settings version in the records, written in the background | A second path to confirm, and hubs could hold a version before its package |
| The version as a command in the release | **Chosen.** It reuses the merge, the confirmation and the backups. `push` commits it after the connected nodes have the package |

One guard in the router now covers every operator call, and replaces the checks of single commands. A statement admits only its sender. Before, it
opened the node to everybody, although it may come from an old copy of the directory. The refusal of queries, rejected above, costs little: a command
that has `authority/` proves it without being asked. Operators without it get no `status` during a recovery.

The expected failures demanded `is revoked` from a core that cannot know it. The test now runs real daemons, and demands that the operator is not
served before the recovery, and is refused as revoked after it.
