# A shorter manual, and the details that left it

## Problem

Each fix had added a sentence to `core.md`, `releases.md`, `generations.md` or `fleet-changes.md`. Together they had 12,200 words and one
example with output. An operator could not find out what a recovery is for without reading its exceptions first.

| Option | Result |
| --- | --- |
| Shorten each sentence | Keeps the order of the fixes, and makes the pages denser |
| Delete the exceptions | Loses limits that an operator can meet |
| Sort by reader (chosen) | Each section says what the mechanism does, gives an example from real daemons, and then its limits. Look-up tables went to `checks.md` and `files.md`. What changes no operator's action is below |

The six pages have about 9,400 words. Running the examples found two faults of the product: `init` printed the rule for a rebooted tower of release 0.4, and a
refused connection printed the address of a Python object.

## Details as of release 0.5.0

### The core

[core-load.md](core-load.md) and [core-scale.md](core-scale.md) have the measurements behind the first five rows.

| Mechanism | Reason |
| --- | --- |
| A site starts at most 64 polls and 8 of each other kind of hub call in one iteration of its loop, from separate queues | The heartbeat and an operator's calls do not queue behind hubs |
| Each answer extends a hub machine's other timeouts to 5 s, by at most 20 s. A caller has one handshake per peer, which outlives its call by up to 5 s | A delay closes no connection, and retries add no handshakes |
| Concurrent polls share one quorum read, at most ten a second | A site answers only with a record that a quorum has confirmed, at a cost that does not follow the hubs |
| A site verifies a blob in segments of 2 MiB, and keeps up to 100 for 20 s. A child process folds | Hubs that download together share the work, and a fold slows no call |
| `rollback` pauses reports and batches for 10 ms per hub machine, up to 2 s, and other commits for up to 5 s | It is the only urgent command |
| A new leader writes its ID to the record before it takes a batch | An unfinished commit of the old one then fails |
| A round exists only in memory, and no other closes while a fold is pending | Hubs keep each delta until its fold is final |
| A new set of hubs needs a write quorum of the old and of the new one | Otherwise a recovery could read a set that missed a write |
| After a timeout of the archive, further calls fail at once until that one returns | A hung mount would use up the threads |

### Trials

| Mechanism | Reason |
| --- | --- |
| The two towers that would join the canaries next are busy ones too. The set grows only while fewer than two added towers have yet to vote | Towers join in rank order, so a wider limit admits every idle tower before a busy one. Few towers may crash |
| When traffic starts, a failure waits for the next reports of towers that seem idle, if their votes could change it | The first tower with traffic would decide alone |
| The clock resumes two report intervals after a hub machine returns | The site must first learn which nodes report |
| After a restart, the baseline's loss is the tower's report of its previous generation, else that of all towers. In waves and regions, only its own | One region's loss says nothing about another's |
| After a changed default, a row with the new default is uncertain for the earlier model only if it is with either default. There is no replay across moved inputs | That change may be what makes the import weak |
| A tower does not pass a new hub model while its unanswered share is over the limit within the sampling error | A model that answers nothing once became `healthy` |
| Samples that name no tower, as in release 0.1, count for none | They cannot show that two towers agree |

### Transfers and activations

| Mechanism | Reason |
| --- | --- |
| Each hub machine keeps a long poll at each site and notifies its peers. One machine per hub also polls each `poll_interval_s`; the others share 60 polls a second | A release arrives at once, and the core's load follows the hubs |
| Each chunk has one owner among a hub's machines. A read of over 3 s halves the chunks in flight | The uplink carries a model once, also when it is slower than its budget |
| A hub that reaches only a site without a blob reads through it from the other, and retries the direct link every 30 s | Each failed attempt costs a timeout |
| A machine answers a tower's poll at once only with a rollback or with models that it lacks yet | Other releases spread the towers' work over a second |
| A tower skips a machine whose chunks take a quarter longer than the fastest one's. A prefetch starts after up to 10 s, and on a full access link gets what canaries leave | [download-scheduling.md](download-scheduling.md) |
| A tower polls an idle standby once in three intervals. Settings that arrive through the home hub pass their trial only there, except a reverted move and one that an earlier push left open to a hub that is down | Its generation stays loaded and its record current. A standby must not hide that settings cut off the home hub |
| A machine deletes the record of a moved tower, and one of a generation that the core confirms not to exist. It reads the registry every 10 s and before it answers, unless the core has been silent for 2.5 s | [standby-activation-bound.md](standby-activation-bound.md) |
| A standby's record counts only if the tower, the home hub and a reachable core all name that standby. A tower whose settings have a lower `rehome_count` than its watermark needs a bound | Restored settings may name a former hub |
| A full tower checks for room again at each download or activation, and falls back to a missed rollback only if the manifests up to the release show that nothing has discarded it | It must not serve rolled-back weights |
| For manifests without ancestry, a node infers no parent when in doubt | That can only keep a generation longer |

### Settings

| Mechanism | Reason |
| --- | --- |
| A revocation adds one group serial, and a later certificate states how often its holder was revoked | It covers certificates that another copy of the directory has issued |
| A node installs a pushed certificate only if it is unexpired, and expires later or was issued later than its own | A push from an old directory must not bring an old one back |
| Nodes accumulate revocations from every push and file | No revert or restore may reinstate a key |
| A push of only revocations, members or keys lists a failed node as not connected, and fails only for one that stays connected | It has nothing to revert |
| A hub machine refers up to 32 restored towers at a time | They have no share of its access budget |
| Pushes of release 0.3.0 or earlier recorded only each node's current certificate | `pull` cannot list the older ones, and the group serial covers them |

In three runs of `tools/measure_moves.py` on a shared Xeon, before a move needed the hubs' quorum, `apply` without `--push` took 4.0 to 4.6 s. With it, the last tower had
confirmed its new hub after 18 to 20 s, and the command exited after 22 to 24 s. On an EPYC with that quorum, those two are 16 to 21 s and 20 to 29 s.
