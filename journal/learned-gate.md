# Which rows escalate, and how much the hub's answer counts

## Problem

The margin selects rows whose label is uncertain, but the hub model is as uncertain on most of them. After drift, the hub model lags
the tower model, and escalation made decisions worse. Figures are log loss over three seeds, with a tower model of 32 units.

## Selection by log loss, up to release 0.4

| Gain over the tower model, calibrated to 5% | Traces | Simulator, tower without history |
| --- | --- | --- |
| Margin | 0.0002 | 0.0047 |
| **Margin and a linear score of the features** | **0.0009** | **0.0114** |

The score is a Poisson regression of KL(hub, tower), which needs no labels. In single runs, boosted trees as the scorer gained at most
0.0005 more than the linear one, and absolute-value features 0.0004. Neither would fit in a manifest or cost as little as one product.
Using `-log(margin)` instead of `1 - margin` as the base lost 0.0005 with a tree hub, because it overweights ties.

A cap of 10% per tower lowered the busiest tower's share from 29% to 10% and the fleet's from 6.0% to 4.1%, and lost 0.0003 of a gain of
0.0007. It was not adopted: it turns a third of the low-confidence rows into misses, and links already carry 40%.

## Selection by cost

That gate ignored action costs. At 5:1 it escalated near a probability of 1/2, while the action changes at 1/6. The figure here is the *share*: the cost
that the cascade saves, divided by what the hub model alone saves. Of the 20 recording days, every second one from the second newest was set aside before any
experiment. The models are those of `bench quality`'s three folds, so no model is tested on a day that it was trained on.

### Options, on the other ten days

Four seeds, 8,000 calibration rows of each type, a hub weight of 3/4. The hub's advantage on those days is under 1% of the cost, so the traces' column is
noisy, and exceeds 100% because the blend beats both models. It could only show that no rule clearly beats the cost margin there.

| Rule | Simulator | Traces | With 1,000 rows of each type |
| --- | --- | --- | --- |
| The old gate | 23% | 15% | |
| Cost margin | 22% | 92% | 21%, 98% |
| And a linear Poisson score of the regret | 39% | 122% | 35%, 76% |
| 100 boosted trees on the features and the probabilities | 55% | 116% | 10% (at 1% escalation), 98% |
| **A linear score for each action** | **58%** | **139%** | **51%, 86%** |
| That with 16 hidden units | 69% | 130% | 41%, 73%; it escalated 3.0 and 7.9% |
| A student with 16 hidden units that predicts the hub's probabilities | 84% | 95% | 80%, 54% |
| An oracle that knows the hub's answer | 83% | 139% | |

The prototype's trees did better than its linear score, and the guess was that the rule must be nonlinear. It was wrong: a feature that makes the hub overrule
one action makes it confirm the other, and a single linear score averages the two. One score per action matches the trees and needs no further NumPy call.

The student wins only on the simulator, where it learns from the features that the tower model does not read. Those belong in the tower model, which would
then gain on every row. On the traces it is the worst learned rule, and its two further NumPy calls would run for every request, so it was not built.

A score per action makes the confidence jump where two actions tie, and there float32 rounding decides the action. The checker and a replay could then not
reproduce the confidence. The action's score therefore fades out towards a tie: below a margin of 0.1 that costs 2 points on the simulator, below 0.25 2.4, and below 1 it costs 5.
Exponents from 2 to 6 and ridges from 30 to 300 differed by under 2 points there. Adding a fifth of the regret in proportion to the margin gained up to 3 points of
expected regret on the traces.

### Held-out days, looked at once

Six new seeds. The interval is the central 90% of a bootstrap over seeds and days.

| Each row adds one change | Traces | Simulator |
| --- | --- | --- |
| The old gate | 15% (1 to 58) | 22% |
| Cost margin, no score | 45% | 23% |
| A shared score, where it is clearly better | 46% | 39% |
| A score for each action | 46% | 57% |
| **A hub weight of at least 1/2 unless it may do harm** | **53% (20 to 142)**, at 5.7% escalation | **57% (55 to 59)**, at 5.2% |

The target of 60% on the traces is missed on these days, and was not pursued, because a second look would have been tuning. What limits the figure is its
denominator: the hub model saves 2.0% of the cost, and the seeds' shares range from 25% to 210%. The numerator is far steadier: the cascade saves 1.05% of the cost
(0.55 to 1.53) instead of 0.29%. On the traces, a score passed its test in only a sixth of the calibrations.
`bench quality` ran afterwards, on all days and three other seeds, and gave 95% (75 to 177% by seed) and 54%.

### What it cost

- **CPU.** With costs, ten rows take 82 µs instead of 77 with cold caches, and one row 24.8 instead of 24.3.
- **The gate stores its costs.** Reading them from the schema was simpler, but `publish --schema` without rows would have applied a threshold to another margin.
- **Release 0.4** cannot read the rule, so each one carries a threshold for the plain margin, which the core commits in a mixed fleet. One threshold for both
  margins would have needed a rescaled confidence, which amplifies rounding errors. A tower of 0.4.3 that does get the rule escalated 2.1 to 4.5% instead of 5%.
- **Row encodings.** The escalated rows are now those on which the hub is sure. On a task without label noise, 9 bits raised their loss by 0.5 to 1.1% where
  the estimate said 0.3%, so an encoding must now stay within half of the loss limit. The simulator and the traces keep 8 bits, which change 1.1% of those actions instead of 0.7%.
- **Gates can now fail a round.** Wrong labels lowered the hub weight, and that alone raised the cost on the trusted rows enough to reject the towers' harmless update.
  The parent's gates now stay in that case.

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

## A calibration that made the gate worse

`publish --schema --calibration-rows` with 500 exported rows of each type was refused in one run of seven: the same models cost 21% more. The calibration had dropped a scorer
that 10,000 rows had fitted, and could not fit another (10.3% errors instead of 8.7). Keeping the scorer gave 9.4%, because the new threshold escalated 3.6% instead of 5.4%.
A gate that keeps its scorer now also keeps its threshold, unless the rows contradict its share by three standard errors.
