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

**Open.** If the old nodes cannot reach the site when they start, or already have a quorum, nothing distinguishes it from a dead third node, which two
nodes must survive. Only hubs whose fleet file lists the old nodes can follow them.

**Cost.** Two nodes with watermarks wait up to 1.5 s for a silent third one. During a change of the core nodes, a new node does not start
a cluster while a peer still has the old fleet file.

**Test.** `test_removed_nodes_form_no_second_core_beside_the_single_site` in `tests/core/recovery/test_regrown_core.py`. Its expected failures show the open case.
