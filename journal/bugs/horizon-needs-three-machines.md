# Ledgers grew while one hub machine was down

Found by a model that read the documented limits. A hub raised its horizon only with the state of all three machines, so the
verdict tables and that hub's part of each ledger forgot nothing until the machine was replaced.

**Cause.** The absent machine may hold a vote to accept an old delta. If it returns and one peer seconds the vote, the delta is
acknowledged, while the other peer may be raising the horizon past it. That would lose the delta.

**Fix.** The two machines first raise `min_vote_base` in their tables. Below it, a machine votes `stale` where it would have
cast a new vote to accept. Acceptance takes two votes, so once the field is durable on both, every delta below it that can still be
acknowledged is an open entry of one of them. The horizon then rises to the oldest open entry. A machine that has lost its disk
gets the field from its peers before it restores any vote. An earlier release never reports the field, so its hub waits as before.

**Not chosen.** A promise in memory: the peer could restart and second the vote while its earlier answer is still in use.

**What cannot be fixed.** The horizon still waits for the third machine in two cases, because passing would lose data:

- A running machine has rebooted without a persistent watermark, and reports `awaiting_hub_peers`. Its disk may be an old copy,
  and then only the absent machine knows of an acknowledged delta. No message tells this from a current disk.
- The two have split their votes on a delta, or lack its payload. The third machine may have seconded it, or hold the copy.

**Size.** Each tower boot adds about 40 bytes, so 150 towers that restart daily add about 2 MB per year of waiting. A ledger is a
blob, so it has no limit except the disk, and does not count toward etcd's. A verdict table travels in one response, of at most 64 MiB.

**Cost.** One optional field in the verdict table. While a machine is down, each generation costs one more write of the table.
A delta that only the absent machine had received can be refused as `stale` after `verdict_retention_generations`.

**Test.** `tests/hub/deltas/test_horizon.py`. An expected failure there shows each of the two cases.
