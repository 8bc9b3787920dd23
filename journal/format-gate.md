# New formats start when their readers are upgraded

**Problem.** A core node of 0.4.3 decodes the state, drops the fields that it does not know, and commits the rest. The upgrade to 0.4.0 prevented that with a
new version number, so the remaining old site exited at the first new commit. The hubs' quorum, standby hubs and several model changes all add fields at once.

| Option | Result |
| --- | --- |
| Write the old format until all nodes are upgraded | Every new field needs a second code path, and the core would keep its old way to commit |
| An operator's command enables the formats | One more step to forget, and it still needs the nodes' versions |
| Wait for every node in the fleet file | One destroyed site, or one of 9,000 towers, would block the core or the new formats for good |
| **The old site leads until no old core node is connected. The version number shuts out an absent one** | Chosen. No field needs a second code path, and a rollback works throughout, except for seconds |

The versions travel in the existing reports. A site that has just started counts an unheard node as old for five report intervals.
At most one core node can be shut out, because the other two are the store's quorum.

**The rehearsal in CI.** It unpacks the source of 0.4.3 from a 585 KB archive. `git archive` would need no fixture, but fails in a shallow clone or a source distribution.
It checks answers, generations and deltas, but not the on-time share, which depends on the machine.

**A wrong guess.** The fixture of 0.4.3 first lost the delta in its tower's outbox as `stale`. Unpacking changes the watermark's change time, so the core took it
for a restored copy and recovered. An upgrade copies nothing, so the test deletes the file that records that time.

## Polls that the old leader never saw

One rolling upgrade failed: a rollback on the remaining site of 0.4.3 took effect, but exited with `no hub is connected`. All hubs had come to prefer the upgraded
site, and the old one confirms a command only from polls that reach it. An upgraded site now refuses polls while the other one runs 0.4.3. In that
window, a hub that reaches only the upgraded site gets no new release.
