# Training the first model pair

## Problem

`train --rows` failed on raw units: on seven raw trace columns (dBm, kbit/s), the tower model had log loss 0.611 and the hub model
0.891. On the normalized traces the cascade had 0.269, where LightGBM has 0.235. Figures below are log loss on the traces, three
folds by recording day, one seed unless stated. Seeds differ by about 0.002.

## Scaling

The model holds a frozen offset and scale, so its trainable weights see standardized inputs. Folding the scale into the first
layer's stored weights was not built: the delta codec spreads its error evenly over 128 weights, which would be ruinous for a weight
that multiplies 100,000 kbit/s. Raw columns now give 0.268 for both models, as do log-transformed and standardized ones.

## Options

| Tower model | Log loss |
| --- | --- |
| 16 features, gradient descent (two seeds) | 0.270 |
| All 32 features (two seeds) | 0.247 |
| AdamW, 32 units (three seeds) | 0.242 |
| Two layers of 32 (three seeds) | 0.245 |
| 64 units (three seeds) | 0.240 |
| **64 units, L1 penalty on the first layer (three seeds)** | **0.237** |
| Input noise; swapping features between rows | 0.008 to 0.013 worse than without |

| Hub model, AdamW | Log loss |
| --- | --- |
| 256-256 | 0.239 |
| Dropout 0.3; dropout 0.2 with L1 | 0.241; 0.235 |
| Piecewise-linear encoding with 16 bins, L1 | 0.235 |
| First layer initialized as hinges at each feature's quantiles | 0.240 |
| The same, frozen | 0.234 |
| **Frozen hinges, L1 on the next layer** | **0.232** |
| LightGBM with 15 leaves; averaged with an MLP | 0.238; 0.237 |

The first guess was that the hub needed trees. A frozen layer of hinges lets the next layer learn thresholds as trees do, needs no
new format or dependency, and keeps learning after drift. It needs four units per feature; wider rows get an ordinary first layer.
On the smooth simulator it costs 0.002 (0.429 against 0.427).

The options were chosen on the same folds that `bench quality` reports, so its figures are slightly optimistic. With its
other seeds, the last two tower steps did not repeat: both sizes have 0.241, and only the interference PR-AUC rose, from 0.718 to 0.720.
Most of the gain is
the tower's own, and a tower that reads every feature leaves the hub only a small lead.
