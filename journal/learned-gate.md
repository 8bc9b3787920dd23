# Which rows escalate, and how much the hub's answer counts

## Problem

The margin selects rows whose label is uncertain, but the hub model is as uncertain on most of them. After drift, the hub model lags
the tower model, and escalation made decisions worse. Figures are log loss over three seeds, with a tower model of 32 units.

## Selection

| Gain over the tower model, calibrated to 5% | Traces | Simulator, tower without history |
| --- | --- | --- |
| Margin | 0.0002 | 0.0047 |
| **Margin and a linear score of the features** | **0.0009** | **0.0114** |

The score is a Poisson regression of KL(hub, tower), which needs no labels. In single runs, boosted trees as the scorer gained at most
0.0005 more than the linear one, and absolute-value features 0.0004. Neither would fit in a manifest or cost as little as one product.
Using `-log(margin)` instead of `1 - margin` as the base lost 0.0005 with a tree hub, because it overweights ties.

A cap of 10% per tower lowered the busiest tower's share from 29% to 10% and the fleet's from 6.0% to 4.1%, and lost 0.0003 of a gain of
0.0007. It was not adopted: it turns a third of the low-confidence rows into misses, and links already carry 40%.

## Blending

The table gives the cascade's loss minus the tower's, in the worst generation after drift.

| Hub weight | Hub model learns | Frozen hub model | 8 towers |
| --- | --- | --- | --- |
| Fitted on the newest 1,024 held-out rows of each type | 0.0035 | 0.0134 | 0.0096 |
| **Also limited on the round's own rows** | **-0.0017** | **0.0002** | **0.0000** |

The held-out rows of a small fleet span many rounds, so they noticed drift late. All new rows are unseen by the parent's hub model, which
therefore stands in for the new one. The generation that is served when drift starts cannot be corrected; a highest weight of 3/4
lowered its mean harm from 0.0021 to -0.0006, and costs 0.0007 of a gain of 0.0071.

Stopping escalation was not built. The lowest weight bounds the harm at 0.0016, and a gate that stops would change the hubs' load by a
generation's sampling noise.

## One implementation

The first choice was NumPy only, because it matched the loop in a hot benchmark (13 to 17 µs for ten rows). That was wrong: a tower
wakes with cold caches, and the gate took 11% of its CPU time.

| Rows, after evicting the caches | NumPy | Loop |
| --- | --- | --- |
| 2 | 87 µs | 25 µs |
| 5 | 98 µs | 39 µs |
| 10 | 91 µs | 47 µs |
| 128 | 137 µs | 306 µs |

The loop is now the only implementation, and the array methods call it.
