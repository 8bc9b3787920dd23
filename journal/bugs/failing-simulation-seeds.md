# Simulation seeds that failed

Found by runs of several thousand short seeds at `ce7297d` and `e430f62`. Each cause has its own file and a scripted test. The seeds are
not tests, because any change to the order of events gives a seed another run.

| Seeds | Violation | Cause |
| --- | --- | --- |
| 2155, 3685, 3766 | A fold's step discards the updates | [bugs/small-step-discards-deltas.md](small-step-discards-deltas.md) |
| 3756, 5383 | A generation number is lower than an earlier one | [bugs/random-skip-above-later-recovery.md](random-skip-above-later-recovery.md) |
| 3893 | Acknowledged deltas are never folded | [bugs/lost-patch-blocks-archive.md](lost-patch-blocks-archive.md) |
| 5195, 5333, 5693 | A hub machine still stores a delta | [bugs/simulated-operator-keeps-unreadable-delta.md](simulated-operator-keeps-unreadable-delta.md) |
| 1299 (two days) | An acknowledged delta is still unfolded at the time limit. The hub held deltas of eight replaced lineages. When the run was continued for four more periods, all were folded | Open: [bugs/one-replaced-lineage-per-period.md](one-replaced-lineage-per-period.md) |
