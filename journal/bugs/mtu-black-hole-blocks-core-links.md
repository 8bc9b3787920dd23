# Behind an MTU black hole, a hub got nothing from the core

Suspected by a model that tested links, and reproduced on daemons. With a path MTU of 1,200 bytes and no ICMP, no generation
reached a hub. `links.mtu_bytes` had no effect on TCP.

**Cause.** The HTTP calls and etcd's tunnel used the segment size of the interface, and Linux retransmits a segment unchanged.

**Fix.** Each HTTP caller and the tunnel's listener set `TCP_MAXSEG` to the minimum MTU, as the
[key exchange](black-hole-blocks-key-exchange.md) does. That limits both directions. The caller's budget counts segments of that size, so it stays right
if the other end runs an older release. A limit from `mtu_bytes` would have left the default broken, and a timeout does not tell a
black hole from an outage.

**Cost.** By the budget's count, a core link carries 2.7% less payload than with 1,500-byte packets, and 8% less than with
9,000-byte ones. Predicted recovery times grow by up to that much, so a fleet file that was just within the limit of 30
minutes is now rejected. A hub's LAN and an operator's calls get the small segments too. The tunnel passes a black hole only once the listening node is upgraded.

**Test.** `test_call_to_the_core_uses_no_packet_above_the_minimum_mtu_and_counts_each` and
`test_peer_tunnel_uses_no_packet_above_the_minimum_mtu`.
