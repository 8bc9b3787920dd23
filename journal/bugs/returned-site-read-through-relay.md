# A hub kept reading a healthy site through the other one

Found by a model that tested recent fixes. A site was down during one release and later led, and the follower's disk filled.
The hub read each model through the follower: 8.5 MB in 23.6 s instead of 2.8 s, with 10 Mbps between the sites.

**Cause.** A site counted as unreachable until it answered a direct read. Since
[reads are relayed](full-parent-serves-no-generation.md), none was sent while the relay worked.

**Fix.** A machine tries the direct link before it relays a read, unless that failed within the last 30 s.

**Cost.** While the direct link is down, a relayed download stalls for one call timeout, 3 s, after every 30 s.

**Test.** `test_hub_reads_directly_from_a_site_that_has_returned` in `tests/hub/generations/test_partial_failures.py`.
