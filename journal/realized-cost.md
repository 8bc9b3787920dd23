# Comparing generations by realized cost

## Problem

Every check used the log loss, pooled over the decision types. On daemons of 0.4.3:

| Import | Result |
| --- | --- |
| The same model with the costs `[[1, 0], [0, 1]]` | `healthy`, with 8% right actions instead of 92% |
| A bias lower by 1 under 9:1 costs, which raises the cost from 0.70 to 0.88 | `healthy` |

## Decision

One paired comparison, made of additive sums, so that towers can report it and the core can pool it. Towers already ran the baseline
for the replay of requests; they now keep it for the next outcomes. Scoring outcomes from before the activation would give evidence
sooner. It was rejected, because `--skip-validation` exists for imports that those outcomes misjudge.

- **Variance.** The usual estimate from squared differences fails with asymmetric costs. At 19:1, nine false alarms without one positive
  label give z = 3, and two equally good actions produce that 63% of the time. The variance under equal costs fails the other way:
  one missed handoff gives z = 4.4. Each row now contributes the larger of the two.
- **Tolerance.** Significance alone would reject a retraining once the rows are many. Of 480 ordered pairs and draws, 453 differed by under 2%, 24
  by 2 to 5% and 3 by more, so the limit is 5%.
- **Changed costs.** Such an import is worse only under both matrices. That alone would accept inverted costs, so those are refused as input.

## The choice of towers is a sampling error too

The first version counted only the rows' error. That was right on the simulator, whose towers are alike, and wrong on traces.
Rejections in offline trials, with a further error for each tower as a share of its cost:

| Further error | Equal imports on traces, 2 and 6 canaries (of 333) | 10 to 25% worse (of 40) | Over 25% worse (of 40) |
| --- | --- | --- | --- |
| None | 19, 40 | 17, 40 | 38, 40 |
| **5%** | **2, 4** | **2, 37** | **36, 40** |
| 10% | 0, 0 | 0, 5 | 5, 40 |

The `fleet` stage has no such term, because its towers are the population. It rejected none of the equal imports and all 80 worse ones.

## 400 rows are too few

They found 4 of 40 imports that cost over 25% more, yet they ended both validations. An import whose cost is higher by one standard error now
stays in the deferred validation, up to 8,192 rows.

That still ended the check whenever the first rows showed nothing, and an import with 23% more errors stayed `healthy` on daemons. The check now ends
only if the cost plus one standard error is within 5% of the baseline's. Draws of 400 rows that ended it, of 50, with a 5% class and 19:1 costs:

| The import's true cost | +1% | +40% | +76% | +108% |
| --- | --- | --- | --- | --- |
| Ends unless the cost looks higher | 46 | 33 | 13 | 7 |
| **Ends if the upper estimate is low** | **35** | **0** | **0** | **0** |

An equal import is therefore compared on more rows, and more often. The measured rates of false rejections are for one comparison.

## On new seeds

The earlier rates were for one comparison, and only for imports within 2%. With the repetitions, and with every retraining, a stage rejected at most 5 of 473
imports within the 5% limit, all on traces, and none of 400 learned generations (`docs/performance.md`). On traces a third of the retrainings cost over 2% more
in their worst decision type, so the earlier filter had left out most of the rejections. No limit was changed.

`bench quality` on eight new seeds had one figure 2.4 standard errors above that of 0.4.3: the cascade after 30 generations without drift, by 0.0013. The mean over the
generations differed by 0.0002, and twelve further seeds gave 0.00004, so it was not pursued. Both releases miss the hub model's limit of 0.003 on these seeds, which the first three had met.

## The chaos scenario's import was worse

It was trained on a third of drifted rows, so that its log loss passed before and after the drift. After the drift its interference actions
cost 0.45, against 0.39 after two learned rounds and 0.35 after three. A share of 0.6 costs 0.36, but 0.18 instead of 0.13 for handoffs before the drift.
No fixed import is valid on both sides, so the drift now starts 15 s after the import instead of 25 s before it.
That left 60 s of drift instead of 100 s, so the scenario is now 40 s longer, with faults and expected counts in proportion.

## Cost

`bench quality` moved by at most 0.0005 in any cascade's log loss, in both directions. A tower keeps its previous model for up to 4,096 scored
outcomes and runs both on them, within the same 2% of a core. A report grows by about 170 bytes.
