# A decision type without outcomes

## Problem

Clients reported only handoff outcomes, whose labels had drifted. In 14 `healthy` generations on daemons, the right interference actions fell from
80% to 69%. With outcomes of both types they stayed at 80%.

Freezing the shared layers does not work: the codec spreads its error over blocks of 128 parameters, and the tower patch must remain the
fold of the deltas. So towers must send deltas that keep the answers, and the core can only shrink the step.

## Anchors

Each batch gets rows of the missing type, with an earlier model's probabilities as soft targets. Figures are accuracies of a tower model with 16 hidden
units after 60 generations in one process; interference starts at 78.0%, and handoff at 29% after a complete change of its labels.

| Design | Handoff | Interference | Rejected rounds |
| --- | --- | --- | --- |
| None | 93.4% | 70.9% | 0 |
| Fixed anchors of weight 1; the core limits their expected cost to 2% more | 79.1% | 77.1% | 29 |
| The smallest step may exceed that limit | 61.7% | 77.2% | 0 |
| Weight 4 | 86.6% | 77.9% | 0 |
| Weight 10 | 92.2% | 78.0% | 0 |
| **Weight 6, anchors of requests, a limit of 1% of a constant action's cost** | **92.8%** | **78.2%** | **0** |

At a weight of 20, both models lost accuracy on the anchored type.

## Wrong guesses

- **Any features will do.** Anchors on the handoff rows let the hub model fall from 94% to 77% when interference requests had other
  features. Towers now sample their requests through the period, and send some with each delta.
- **The anchor can fill later.** Rows that are added after the first, largest steps take the changed answers as their targets. The core measured 5% while the
  real cost had risen by 70%. Towers now send requests from their first delta, without waiting for the core's mark.
- **An anchor to the parent protects a rare type.** With 3% of the outcomes, interference still fell to 73.0%, because the anchor moves with each
  generation. Weighting its outcomes up keeps 77.7%. The hub model, which then saw a few rows 16 times as often, dipped from 94% to 86%, so a type
  stays anchored until the core has 128 of its rows. The hub model still ends at 91%, against 90% without any protection.

## Cost

A tower with an anchor trains on twice the rows, and its sample doubles. A model without spare capacity cannot learn one type and keep the other: with 4
hidden units, handoff reaches 60% instead of 92%, and interference falls from 66% to 64% instead of 44%.
