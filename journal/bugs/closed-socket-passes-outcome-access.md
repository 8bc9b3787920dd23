# A local user without access could post outcomes from a socket that it then closed

Found by a model that tested the [access check](local-user-posts-outcomes.md). The user `nobody` connected from the
machine's Ethernet address to 127.0.0.1, posted, and closed the socket without reading. Its outcomes were folded. The
reverse also occurred: root got status 403 from a link-local address, and from a socket that was bound to an interface.

**Cause.** A closed socket has no owner, and a peer without an owner counted as remote unless its address was a loopback
address or the listener's. The `sock_diag` request named no interface, so it missed a socket that was bound to one.

**Fix.** A peer without an owner is refused if it connected to a loopback address, or if the kernel routes its address to
this machine (`RTM_GETROUTE`). A test with `bind` would have refused every remote peer under `ip_nonlocal_bind`. If the first
`sock_diag` request finds nothing, it is repeated for each interface.

**Cost.** A permitted local user that closes its socket before the check is now refused from every address, not only from
loopback. So is a remote peer that NAT forwards to a loopback address. A remote peer's connection costs one more netlink
request for each interface and one for the route, in a thread.

**Test.** `test_peer_without_a_socket_is_refused_at_every_address_of_the_machine` and the two tests after it.
