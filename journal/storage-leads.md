# Suspected storage bugs that were not changed

- **The core does not verify the signatures of its own stored manifests.** The state names the list by its hash, and the
  state has a digest, so damage is detected. Manifests from outside, from a hub or a backup, are verified before they enter
  the list. Whoever can rewrite a site's disk can also read its signing key.
- **`full_size_learning` once filled its machine's disk.** A tester measured 2.4 GB with 15 towers, which is four copies of
  the 40 MB model for each. The lab puts all towers on one disk, so 150 towers would need about 24 GB. This was not run again,
  and no leak was found in the towers' garbage collection by reading it.
- **At a core-to-core budget of 3 Mbit/s, an etcd member did not rejoin within 45 s.** This is open, and was not reproduced. etcd
  gets about 26 kB/s there, a new member copies the cluster's log, and each timeout makes it start over. The timeout doubles,
  so it should join in the end, and the other two nodes keep the quorum meanwhile.
