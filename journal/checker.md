# What the checker trusts

A checker that reads the system's counters only shows that the system agrees with itself. Links are encrypted, so some
facts have to come from logs. Each such fact is tied to something that the node does not control.

| Logged claim | Independent evidence |
| --- | --- |
| A hub machine stored a delta | The observer hashes the file on that machine's disk as the event appears |
| A tower activated a generation | The observer hashes its tensors, the gates are compared with the manifest, and sampled outputs are recomputed |
| A receipt lists a delta | The patch is rebuilt from the towers' raw deltas. A false receipt over a double fold is one of the planted tests |

Hashing a file does not prove an `fsync`. The simulation and real power loss cover that.

## Options that were rejected

- **Excusing late decisions when the generator was late.** It would have hidden the scheduling bug in
  [baseline.md](baseline.md). The report shows the lag, and the violation still counts.
- **Letting the client relabel a late `local` answer as a fallback.** The 20 ms check could then never fail.
- **Excusing a partitioned tower.** It must still answer in time. Only a fault on the tower's own process excuses lateness,
  and nothing excuses a duplicate.
- **A second implementation of the merge.** It would test the arithmetic twice, but the promise is about which deltas went
  in. The checker calls the production fold on raw deltas, in one flat sum instead of the hubs' tree.

## Scale

A decision costs 41 bytes of history, so 160 s at 3.6 million a second is 24 GB. Each host therefore checks its own towers,
one at a time, and keeps histograms, events and samples. Only those and the archive are merged. A tower host has no
manifests, so it takes thresholds from the activation events, and the merge step compares them with the signed ones.

## A wrong expectation

One planted test retagged an escalated decision with an older generation that had the same hub model, and expected only
`monotonic_generation`. The checker also reported `generation_match`, correctly: the tower's confidence no longer matched.

## When a pause ends

The first rule ended a tower's pause at SIGCONT. Chaos seed 2 then reported rows that were scheduled 8 to 31 ms after the
end of a throttle. They were behind seconds of older requests on the same stream socket, which a tower has to read first.
The rule was wrong, not the tower. A pause or throttle now ends when the last request from inside it has been answered, and
at most 0.5 s after the signal. Planted tests show that a slower recovery, and a late row after the backlog, still count.

That limit was ten times what towers need. After 60 pauses and throttles of up to 6 s, the backlog was answered within 4 ms
in the median and 49 ms at most. The limit is now 0.1 s plus 0.1 ms for each queued row, and still at most 0.5 s.

## A censored percentile

`local_p999_ms` first covered the rows with source `local`. A tower marks a confident row as a `local_deadline` fallback
after 12 ms, so the slowest rows were never in the figure. It now covers every confident row.

## Gaps that the independent check found

The [independent check](independent-check.md) accepted that rule, and planted six histories that should have failed and did
not. Each is now a violation with a test.

| Passed wrongly | Cause |
| --- | --- |
| A tower that hangs after SIGCONT | The lab recorded the end of a pause only after a probe was answered |
| No response at all to the requests of a short pause | A pause excused missing responses, like a kill |
| A restarted node that never serves again | Convergence used the highest generation of any incarnation |
| An admission that ignores the peers' head | Only the admitting machine's head was compared |
| A hub that refuses everything as `rolled_back` | Only `stale` was compared with the manifests |
| No traffic records | An absent link had nothing to exceed |
