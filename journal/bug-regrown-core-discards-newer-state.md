# A core that shrank to one site and grew again lost its pins and validation rows

Found by a model that tested the core. Two nodes were down, the third ran as a single site, and then all three started again with their own disks.

**Cause.** The two old checkpoints matched their watermarks and named the same nodes, so they formed a current quorum. The site joined it, and collected its
newer blobs as garbage.

**Fix.** A checkpoint remembers that another set of nodes wrote it. If its release sequence is the highest, a new cluster starts from it and asks the hubs, and
a running cluster starts again when that node asks to join. Versions cannot decide this, because the two nodes may have started a later epoch alone. Those two
must not recover from the hubs first, so a quorum that a hub proves old waits for the third node, like a node with a provably old disk.

A model that tested this fix showed the same loss with two nodes that had no watermarks: they recovered from the hubs, and their skip outranked the site's state.
They now wait too, if a hub has seen a skip that they have not. Another set of nodes always starts with one.

**Cost.** That wait, which also follows the restore of two machine images, or of two disks from before a skip. The checkpoint and the request to join have a new field with a default. If the two
nodes hear no hub that has the newer release, a command that they commit before the site returns can be lost, or can outrank the site's state after a skip.

That is open: to those two nodes, it equals the loss of one node of three while no hub is connected.

**Test.** `tests/core/recovery/test_regrown_core.py`. An expected failure shows the lost `publish`.
