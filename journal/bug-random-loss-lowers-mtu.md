# Random loss lowered the MTU of a fast link

Seen by a model that tested links. At 20 Mbps and 5% loss, a downloading tower used 1,100-byte packets for 22 to 38% of
the time in virtual time, although no packet was too large.

**Cause.** A delivery cleared the losses that had been recorded before it. Losses are recorded in a sweep every 50 ms,
and at that rate one sweep can find eight, with no delivery between them.

**Fix.** A loss counts only if its flow has answered no later exchange with a packet as large in the same direction.

**Cost.** One dictionary entry per flow, direction and packet size above the minimum MTU.

**Test.** `test_random_loss_on_a_fast_link_never_lowers_the_mtu`.
