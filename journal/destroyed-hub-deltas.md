# A destroyed hub site lost its acknowledged deltas

**Problem.** A tower deleted a delta at its acknowledgement, and a hub submits deltas a quarter of a period later. A site that was
destroyed in between took about 37 deltas with it, although their towers survived. On daemons: cut a hub's uplink, wait for two
acknowledgements, kill its machines, move its towers. `delta show` never reached `folded`.

**Options.** They were reasoned, not measured.

| Option | Why not |
| --- | --- |
| Acknowledge only after a second hub has a copy | Each delta crosses the tower's link or an uplink twice, and one lost hub stops the acknowledgements of others |
| The tower offers the delta again without proof | The new hub must either refuse it as stale, or let any tower bypass staleness and screening |
| The core signs acknowledgements, or delegates a key to each hub | A hub must acknowledge without the core |
| The new hub only relays the delta, outside its verdict table | A batch has 4 bytes per parameter, so it must be merged anyway. That is a second submission path |
| **The hub machine signs with its certificate's key, and the tower keeps the delta** | Chosen. It needs no new key, and costs about 600 bytes per acknowledgement |

**Which hub's part of the ledger lists the delta.** The first plan was the submitting hub's. That is wrong: the new hub's horizon passes
the delta and the ledger forgets it, and then the former hub, which was only cut off, returns and submits it. So the ledger lists it under the
hub that acknowledged it. The new hub's verdict entry names that hub, and takes the head as its base, because its own horizon may already be
above the true one. `test_resubmission.py` runs that history with a retention of four generations.

**Found on the way.**

- The simulation (seed 135) lost an acknowledgement, folded the delta, and destroyed the site. The rebuilt hub then refused the retry as stale,
  although it was folded. A machine that may have missed earlier offers now asks the core before it refuses. A stored "first head of this table"
  would have avoided the call, but it turns true `stale` verdicts of a new fleet into `expired`.
- Hubs store only branch tips. A lineage that was replaced before its first fold has none, so the first form waited forever for weights.
  A machine now fetches the generation that began the lineage.
- A hub that is rebuilt after more than the retention period would raise its horizon at once, past the deltas that its towers are about to offer.
  A hub that starts without any accepted delta therefore holds its horizon for one retention period.
- The core cannot tell a destroyed hub from one that is cut off. `delta show` therefore answers `unknown` for both, and `lost` only when each
  holder and the tower are removed, or connected without the delta.

**Revoked certificates and retired authorities still verify.** Discarding a destroyed hub revokes exactly the machines whose signatures are needed,
and a stolen site calls for a rotation of the authority too. A first fix only renewed the signature while the hub still ran. On daemons, the deltas of a hub
that was destroyed before the rotation then stayed on their towers for good, so nodes now keep the retired authorities in a separate file. Whoever has such a
key and also a valid tower can bypass staleness and screening for that tower, but not validation or clipping.
