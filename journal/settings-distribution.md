# Sending settings and keys down the tree

Revoking one tower meant copying 60 files to 9,000 sites by other means, with no confirmation. The alternatives below were
rejected on paper; only the chosen design was built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who signs? | The certificate authority, whose key no node holds | The generation key: a compromised site could then replace the authority |
| Where does the core keep settings? | On each core node; the highest signed version wins | In etcd: a revocation would need a quorum and hubs that have reported, and certificates add 4.5 MB |
| Where does a node keep them? | With its credentials | On the data disk: a wiped disk would bring back revoked peers, and lock the node out after a rotation |
| Renewal | A new certificate for the same key | A new key encrypted to the old one protects against nothing, and breaks for a node that misses a version |
| Revert | A local trial on each node, and a fleet-wide revert by the command | Commit and confirm in two versions: a node that is offline gets the confirmed version with no trial |
| A copied file against a push | The file carries `settings_version` | The last change wins: migrating a stale local file would silently undo every push |
| A retired signing key | Valid up to the generation and release that existed | Signing everything again would have to reach watermarks and backups |
| How a tower hears of a version | One integer in its generation poll | Its own poll: idle traffic on 9,000 links |

A hub machine offers a version to its towers only after its own trial. Its trial includes the towers: a hub that still reaches
the core, but has cut off its towers, would otherwise never revert.

A re-homed tower must get its new hub's settings from the old hub, whose settings no longer list it. The old hub therefore
keeps the tower, and forwards the other package, until the tower has confirmed. A second version then removes it.

The first trial required contact with a tower if any had called in the last 10 s. A test that stopped a hub's only remaining
tower just before a push made two machines revert. The window for towers is now five poll intervals.

Retiring an authority does not end the connections that it authenticated. Revoking its 9,000 serial numbers would add about
180 KB to every package, so the membership check compares the issuer's name instead.
