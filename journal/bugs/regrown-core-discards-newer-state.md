# A core that shrank to one site and grew again lost its pins and validation rows

Found by a model that tested the core. Two nodes were down, the third ran as a single site, and then all three started again with their own disks.

**Cause.** The two old checkpoints matched their watermarks and named the same nodes, so they formed a current quorum. The site joined it, and collected its
newer blobs as garbage.

**Fix.** A checkpoint remembers that another set of nodes wrote it. If its release sequence is the highest, a new cluster starts from it and asks the hubs, and
a running cluster starts again when that node asks to join. Versions cannot decide this, because the two nodes may have started a later epoch alone. Those two
must not recover from the hubs first, so a quorum that a hub proves old waits for the third node, like a node with a provably old disk.

A model that tested this fix showed the same loss with two nodes that had no watermarks: they recovered from the hubs, and their skip outranked the site's state.
They now wait too, if a hub has seen a skip that they have not. Another set of nodes always starts with one.

**Second fix.** Two nodes that hear no hub with the newer release cannot tell the site from a dead third node. A `publish` to them was lost when the site returned, and
after `exclude` their skip outranked the site's state, whose pinned weights were then deleted. Now they [confirm no `publish` without a hub](removed-nodes-form-second-core.md).
A cluster that has started without one node refuses `exclude` until that node, or an empty replacement, has offered its checkpoint.

**Cost.** Those waits, which also follow the restore of two machine images, or of two disks from before a skip. Two nodes that reboot without watermarks need
either every hub or the third node. The checkpoint and the request to join have a new field with a default.

**Limit.** If the site itself had excluded every hub that the two nodes hear, the two cores share no witness, and the one with the later skip decides.

**Test.** `tests/core/recovery/test_regrown_core.py`. `test_returning_nodes_confirm_no_publish_that_the_single_site_would_replace` replaces an expected failure
that required the `publish` to survive. The two nodes cannot promise that.
