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

## Pushes that did not converge

| Fault in 0.2.0 | Chosen | Rejected, and why |
| --- | --- | --- |
| `replace-machine --push` awaited the stopped machine, which counts as connected for 10 s, and then restored its old address | Await no ID whose certificate this push revokes, and never revert its address | Waiting 10 s first: a revert for any other reason would still strand the new machine |
| After `poll_interval_s = 1000`, towers heard of the correction 1,000 s later | A tower polls for settings itself when generation polls are rare, and new settings end the waits in progress | An upper bound on the setting: it would make stored settings invalid. Waiting in 2 s slices was built first; an event needs no wake-ups |
| A machine repeated a failed trial only if it had no contact at all, but its LAN peers always answer | Always repeat. Double the delay while the old settings restore contact | A fixed delay: bad settings would cut the node off half of the time. With doubling, at most 3 trials in the 4,000 s after the first 450 s |
| 5,400 revocations exceeded a tower's 256 KiB message | A package for towers with only their machines' revocations: under 2 KB with 20,000 revoked towers. Each serial was also sent twice | Paging: 9,000 links would carry a list that no tower uses |

A repeated trial keeps awaiting the roles that failed the first one. Otherwise bad settings would pass during an outage of the core,
because a node awaits only the roles that it has just been in contact with.

A site restored from before a key rotation learns of the retirement from its peers within seconds, but may commit before that, and a
single site never learns of it. Declining to lead is therefore not enough. Hubs name the refusal, and a site with the current key signs
the manifests of its own committed state again. The parent hash covers only the body, so the chain is unchanged.
