# Manifests state their ancestry

**Problem.** Eight functions inferred ancestry from equal weights, equal ledgers, lineages and hashes, each with its own rules. Two of
the inferences lost deltas, and had expected failures. A rejected round that changed no weight had the manifest of a withheld one, so the next
fold replaced it as a tip. A ledger that descended from one of 0.2.0 looked exact once that manifest had expired. The core knows these facts at each commit.

**Choice.** A manifest states `height`, `weights_parent`, `replaces` and `has_superset_ledger`, and `GenerationGraph` reads only those.

| Option | Result |
| --- | --- |
| Name the immediate parent | A rollback's manifest expires sooner than the tips on both sides of it, which then look unrelated. So `weights_parent` skips copies, and names the fold or import that computed the weights |
| Name the previous head too, and delete `Release.jumps` | A hub that lacks one manifest could not tell which numbers to fetch, and hubs of 0.4.3 read the jumps. They stay as the list of admissible bases; heights give the age |
| Subtract two heights | A generation that the core has lost can be higher than its successor, which gives an age of 0 or less. The graph adds at least 1 for each manifest in between |
| Rewrite stored manifests | They are signed and chained by hash. Each node infers the fields when it builds the graph instead |
| Infer old heights upward from 1 | Nodes hold different manifests, so they would disagree with the first stated height. The newest old manifest has its number as its height, and the others count down |

**Staleness.** A machine that hears of a newer head from a peer knows only that at least one commit, and at most the difference of the numbers, lies in between.
It refuses if the lower bound is stale, admits if the upper one is not, and otherwise answers "retry later". Before, it took a small difference for a count.

**Cost.** About 12 bytes per manifest. A hub keeps its newest 32 manifests by count instead of by number, so also across a jump. In old manifests, withheld rounds
that changed neither model no longer replace each other as tips.

**Test.** `tests/generation/test_graph.py` compares the graph with the true sets of deltas, for an upgrade after each generation and for every gap of up to three manifests.
