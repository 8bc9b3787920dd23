# Two removed core nodes formed a second core beside the single site

Suspected by a model that tested the core, and reproduced in virtual time and on daemons. The core had shrunk to one site, and the other two nodes started
again with their old disks and fleet file.

| The old nodes | What they did |
| --- | --- |
| Match their watermarks | Committed until a hub with the site's release reported. A `publish` to them exited with 0, and no tower got it |
| Have no watermarks | Recovered from the hubs that still listed them, and committed beside the site. Their first number was 61 above the site's next one, so 61 more commits of the site would have repeated it |

**Cause.** The site refuses the calls of nodes that its fleet file lacks. They took that for an outage of one node of three.

**Fix.** A node that a peer refuses for this reason proposes no cluster until that peer accepts it, or until its own process restarts. It first
waits for one poll of each peer. Release 0.3 refuses with the same text, so the protocol is unchanged.

**Second fix.** Old nodes that cannot reach the site must form a cluster, because it looks like a dead third node. Three changes protect the commands.

| How it showed | Fix |
| --- | --- |
| With no hub connected, a `publish` to the old nodes exited with 0 | Without a hub, `publish` is confirmed only once all three nodes have checkpointed it |
| Old nodes that never lost their quorum did not notice the refusal | Each node pings its peers, and [stops its member](stale-refusal-blocks-core.md) while one refuses it |
| Hubs stored a command of the old nodes while the site read its models back. The site's first release overwrote it | The site gives no release to a machine that has a newer command. If two machines of a hub have one, it repeats the command, as for an excluded hub |

**Open.** That last command is still lost if its hub is split: the machine that lacks it gets the site's release, and passes it on before the other two
reach the site. This needs old nodes that start during the site's recovery and cannot reach it, and a hub with the old fleet file. The site
hears nothing of the command, so only the hubs can prevent it. Two ways were considered, and not built:

- A machine keeps its release while the new one lacks its command. After an ordinary recovery, a lone copy of an unconfirmed command would then hold that machine back.
- The site waits until every hub has the new fleet file. A core could then not shrink before a push has reached every hub.

**Cost.** Two nodes with watermarks wait up to 1.5 s for a silent third one. With a core node down and no hub connected, `publish` commits, but exits with 2.
A command that one absent machine had stored, and that its hub copies during a recovery, now applies afterwards, with another jump of the numbers.
The confirmation has a new field with a default.

**Test.** In `tests/core/recovery/test_regrown_core.py`: `test_removed_nodes_form_no_second_core_beside_the_single_site`,
`test_removed_nodes_that_still_have_a_quorum_stop_beside_the_single_site` and `test_publish_to_removed_nodes_that_cannot_reach_the_site_fails_or_survives`.
The expected failure of the last one shows the open case. It replaces a test that required the old nodes to form no cluster, which contradicts `test_two_nodes.py`.
