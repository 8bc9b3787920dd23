# Suspected storage bugs

- **The core does not verify the signatures of its own stored manifests.** The state names the list by its hash, and the
  state has a digest, so damage is detected. Manifests from outside, from a hub or a backup, are verified before they enter
  the list. Whoever can rewrite a site's disk can also read its signing key.
- **`full_size_learning` once filled its machine's disk.** No node leaks. The scenario ran with 3 towers and
  `retained_generations = 8` for 17 generations, and each directory was sampled every 3 s. The lab puts all nodes on one disk, so
  150 towers need about 22 GB, and the archive keeps everything.

  | Node | Peak in MiB | Level from generation | Bound in MB |
  | --- | --- | --- | --- |
  | Tower | 118, and 147 while settling | 3 | `plan` gives none. Four models take 160 |
  | Hub machine | 307 | 7 | Over 1,760 in `plan`, which allows for 32 unserved branches |
  | Core | 360 | 8 | 2,075 in `plan`, likewise |
  | Archive | 793 | Never | About 42 per generation, and 1.4 per delta |

- **An abandoned upload held back the hub's horizon** until a tower called again. Idle uploads are now dropped before the horizon is
  computed (`test_abandoned_upload_does_not_hold_back_the_horizon`).
- **At a core-to-core budget of 3 Mbit/s, an etcd member did not rejoin within 45 s.** This is open, and was not reproduced. etcd
  gets about 26 kB/s there, a new member copies the cluster's log, and each timeout makes it start over. The timeout doubles,
  so it should join in the end, and the other two nodes keep the quorum meanwhile.
- **A site that was down has gaps in its archive.** A tip leaves only once the leading site's own archive has it, so one archive always
  does. After a failover, `rollback --to` reads the new leader's archive, as documented, and names the missing generation. The files have
  the same names in both archives, so an operator can copy them. This was read, not run.
