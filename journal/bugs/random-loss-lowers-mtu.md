# Random loss lowered the MTU of a fast link

Seen by a model that tested links. At 20 Mbps and 5% loss, a downloading tower used 1,100-byte packets for 22 to 38% of
the time in virtual time, although no packet was too large.

**Cause.** A delivery cleared the losses that had been recorded before it. Losses are recorded in a sweep every 50 ms,
and at that rate one sweep can find eight, with no delivery between them.

**Fix.** A loss lowers the MTU only if its flow has answered no later exchange with a packet as large in the same direction.

The first version also kept such losses from starting a probe. That changed the random draws of
`test_loss_and_jitter_do_not_slow_a_download_or_make_escalations_late`, which then missed 8 rows, where 6 are allowed. Over
eight seeds it missed 36 rows against 44 before, and the old code failed two of those seeds, so that test has little
margin. Probes need no change, and are as before.

**Cost.** One dictionary entry per flow, direction and packet size above the minimum MTU.

**Test.** `test_random_loss_on_a_fast_link_never_lowers_the_mtu`.
