# The core at 200 hubs and 60,000 towers

## Problem

[core-scale.md](core-scale.md) ended with 0.51 cores at 200 hubs. A round of 60,000 deltas and 500 hubs had never run. The targets for 200 hubs are half a core
and 2 GB between rounds, `status` in 1.5 s, a round in 15 s, and a rollback at every hub in 1 s, with linear cost up to 500 hubs.

The first complete run was far worse than that entry: `status` took 2 to 38 s, the leader's lease lapsed twice, and `publish` needed 74 s to be confirmed.

All figures are single runs on a shared Intel Xeon VM, whose other hardware threads were fully loaded. They did not alternate, and no quiet machine was available.
A site has one CPU for its daemon, its child process and etcd. `status` includes 0.7 s for starting Python, with a bytecode cache.

## What the benchmarks got wrong

| Error | Effect |
| --- | --- |
| The tool replaced its stub hubs by machines with empty disks | The core took that for the loss of every disk, and still called 600 machines a second in the measured phase: 0.73 and 0.76 cores instead of 0.57 |
| A process of 43 simulated machines sometimes stalled | A rollback "took" 7 s. Grouped by process, the fastest needed 0.3 s and the slowest began after 3.9. Each now has its own CPU, and inherits a frozen heap |
| `bench core` encoded its batches on the stub hubs' event loop | The quorum's calls timed out in the second round |
| The first `publish` had 30 s | A site needs 8 s of CPU time to start with 60,000 towers |

## Causes and changes

Several runs contain more than one change. The column says where a gain was not separated.

| Cause | Change | Its own gain |
| --- | --- | --- |
| **A feedback loop.** A report that times out makes the machine refuse its towers. They move to the next machine, which sends them all in full, often in a POST with a new handshake | A site takes at most 4,500 changed towers a second, besides those that it requests. Nothing changes up to 9,000 towers | POSTs fell from 21% of the leader's samples to 3%, and failed polls at the start from 1,112 to 94. CPU time did not fall |
| A quorum write began 600 handshakes at once, and checked all machines after each answer | 24 calls start at a time, and the checks are 50 ms apart | Not separated. The next run had no lapse of the lease, and some later ones had |
| All three machines of a hub polled for a new release and read its manifests | One does, and its peers wait for one poll interval | 400 calls instead of 1,200, counted. The time did not fall while the next cause remained |
| Polls queued behind 600 renewed watches, eight to a loop iteration | Watches have their own queue, and 64 polls start in an iteration | An import reached the last machine after 1.7 s instead of 6.2. The first error of the tool was corrected between those runs |
| A Python loop visited each unchanged ID of a report | Set operations | 0.104 to 0.080 cores without a network. The expiry now has 4.5% of a running site's samples, so the gain there is smaller |
| An inventory decoded the report of each of its hub's towers | The value is a field | 8% of the samples during an import |
| Each call parsed its peer's certificate | A cache | 10 to 0.8 µs; 3% of the samples |
| A fold pickled its receipt entries to the child and back, and extended the ledger twice | Neither | 1.3 and 0.5 s for 60,000 deltas, timed alone. `bench core` does not show it |

Wrong guesses: the first rollback times suggested that a watch must carry the release. They were the queue and the stalled processes.
Keeping the channels to the hubs open would save the handshakes of each write. It was not built, because an idle connection through a firewall can die silently.

## Result

`tools/measure_core_failover.py --hub-count 200 --towers-per-hub 300 --period-s 900 --process-count 12 --start-s 60 --skip-outage`, with the corrected tool for both. Times are in seconds.

| | Before, 1.7% steal time | After, 0.9% | Target |
| --- | --- | --- | --- |
| Cores between rounds | 0.61 | **0.58** | 0.5 |
| Peak memory of the daemon, between rounds and during an import | 1.05 and 1.45 GB | 0.93 and 1.39 GB | 2 GB |
| `status` between rounds, nine calls | 1.1 to 4.2 | 0.8 to 1.3 | 1.5 |
| `status` while all hubs download an import | 3.4 to 32 | 0.9 to **12** | 1.5 |
| Failed polls during the commands | 112 | 0 | |
| `publish` of 4 MB, to the confirmation | 42 | 20 | |
| Two rollbacks, command to the last of 600 machines | 2.2, 4.0 | 0.91, **1.5** | 1 |

The processes of an earlier run were still ending when the first column's run started. No round had been folded, so the ledger was empty.
Merging and encoding one of 60,000 towers adds 0.2 s to a rollback, timed alone.

With 100 hubs, a site used 0.42 cores before and 0.34 after, with the uncorrected and the corrected tool. Both runs shared a disk with `bench core`, and both had lapses of the lease at under half a core.
So stalls of etcd's disk may explain some lapses at 200 hubs too. That was not tested.

**500 hubs saturate a site,** even with two CPUs, and neither of two runs reached a result, so linear cost is not shown. The runs with 100 and 200 hubs extrapolate to 1.3 cores for one event loop.
In the first run, the sites formed their etcd cluster after 27 s and finished the first recovery after 165 s. All 1,500 machines loaded the models, and the leadership then changed twice in 30 s.
In the second, with 5.1% steal time and `bench core` on the same disk, **they formed no cluster in 220 s**. Their calls to each other share a port with the hubs' handshakes, which is the likely cause.

`bench core --hubs 200 --towers-per-hub 300`, on 8 CPUs, committed 60,000 deltas **23.1 to 24.2 s** after the last chunk before (1.4% steal time), and **24.5 and 26.3 s** after (5.6%), with 1.1 GB.
`bench core --hubs 500 --rounds 1` committed and verified 75,000 deltas after 62 s, with 1.5 GB, on eight CPUs that other work shared. That is 0.12 s a batch, as with 200.

## The floor, and what is left

- **Between rounds,** a site answers about 600 calls a second at 0.15 ms each, decodes and stores 1,300 reports at 25 µs, and may spend 8% on its pass: about 0.2 cores.
  The profile has no dominant item: reports 12%, the pass 11%, the metrics every 10 s 10%, the registry 6%, and etcd's tunnel 4%. Every item but the pass follows the hubs.
  Halving it needs fewer calls, such as one report for each hub, or a second process for telemetry.
- **A round** has two parts. The benchmark delivers the last chunks of all 200 batches at once, so 8.3 GB must then be hashed and added. A hash took 80 ms a batch,
  which is 2.7 s with six threads, and the serial additions move about 32 GB, which is 3 s. The fold itself took 12.5 to 16 s on two CPUs, mostly to run the model on the samples.
  Real hubs spread their batches over the period. Hashing each chunk on arrival would shorten the tail, but would no longer verify the spool file.
- **An import** makes each machine open up to three connections to each site. An operator's connection waits behind those handshakes, which is the likely cause of the slow `status`.
- **A new fleet's first recovery** needs an answer of every machine in four rounds. It took 7 to 30 s at 200 hubs, and over 160 s in a run that starved the simulated hubs.

## One hub with 600 towers and a 40 MB model

A tower with that model takes 210 MB of memory and 160 MB of disk, so 600 need 126 GB and 96 GB. `crowded_hub_learning` therefore ran once on 12 machines of 8 cores, with 7.7% steal time.

| | |
| --- | --- |
| Deltas of 10 million parameters | 1,900 acknowledged and folded once, up to 484 in a round |
| Refused | 332: 323 stale, and 9 on a withdrawn generation. Why some towers sealed their deltas minutes late was not traced; 15 share a process |
| Releases | Two, 49 and 51 s after their commits. All 600 towers ran them within 2.3 s |
| On time | 99.15%, and 99.98% on the only tower machine with under 3% steal time |
| The checker | **Fails** on 1,687 late fallbacks. No wrong label, and no other violation |

The default access budget of 300 Mbps is too small for this hub: `publish` refuses it, because a recovery would take 45 minutes. The scenario sets 600.
A rehearsal with 150 towers on one machine folded all 494 deltas, with 6 late fallbacks. Its periods of 40 s also made a second machine submit two duplicate batches.
