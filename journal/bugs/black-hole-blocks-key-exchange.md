# Behind an MTU black hole, a tower got no new session

Found by a model that tested links. With a path MTU of 1,400 bytes and no ICMP, a tower worked until a hub machine
restarted. It then got neither answers nor generations.

**Cause.** Only UDP packets shrank. The hub's TLS flight was one TCP packet of about 1,414 bytes, which Linux
retransmits unchanged.

**Fix.** The tower sets `TCP_MAXSEG` before it connects, which limits both directions to the minimum MTU.

**Cost.** A captured exchange has 9 packets up and 7 down, instead of 7 and 5 or 6, and about 100 more bytes each way.
The prepaid size is unchanged without a tunnel, and covers the tunnel header of a ninth packet with one.

**Test.** `test_key_exchange_uses_no_packet_above_the_minimum_mtu`.
