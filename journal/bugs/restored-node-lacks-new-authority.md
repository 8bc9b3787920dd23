# A node that is restored from before `rotate ca` never reconnects (open)

Found by a model that recorded clients' requests, on real daemons. A tower that booted from an image with its credential directory gave no decision.
At a restored single site, every command failed with an error that blamed the operator's credentials. The manual said that a push repairs such a site.

**Cause.** After the rotation, every peer presents a certificate of the new authority, which the image's `ca.pem` lacks. The settings that would add it need a TLS connection.

**Why it is open.** The usual remedy is a cross-certificate: the new authority, signed by the old one, in each chain until `retire-keys`. Every authority so far has a path length
constraint of 0, so TLS refuses any such chain. A fix needs each node to keep its old certificate and select it for an old peer, or a signed update of `ca.pem` outside TLS. Both change the handshake.

**Changed.** The error and the manual name the remedy: copy `credentials/ID` to the node.

**Test.** `tests/settings/test_restored_authorities.py`, whose case `image` is an expected failure.
