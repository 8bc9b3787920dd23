# Comparing two generations on the same rows

## Problem

`generations` listed each generation's loss on the traffic of its own time. Harder traffic then reads as a worse model. In a test in which the second round has 10% wrong labels,
generation 2 has a log loss of 0.30 at its commit and generation 3 of 0.47. On the same rows, they have 0.53 and 0.47.

## Which rows

| Option | Assessment |
| --- | --- |
| All recent rows | The core has trained the child's hub model on three quarters of them, which favours the child |
| The next round's rows | No model has seen them. But the result comes a period late, never for a rejected generation, and each fold would load a third pair. Not built |
| The held-out quarter (chosen) | No gradient step uses it. The step search and the calibration do, so a small bias for the child remains; it was not measured |

The record uses the newest round, or 4,096 rows, because older rows favour the parent after drift. It keeps only the cost and the log loss, and old records lose it, because the state travels in every commit.

## Intervals

Every figure is a ratio of two weighted sums, so one function gives each row's influence on it, and the difference of the influences gives the paired error. A bootstrap would give the same at some hundred times the work.
Two small models, 600 samples from 600,000 rows with 10% wrong labels, over the six figures:

| Rows | Intervals of the difference that cover the truth | Of one generation | Stated error over the true spread | An unpaired error would be larger by |
| --- | --- | --- | --- | --- |
| 64 | 95.5 to 99.5% | 88 to 99% | 0.99 to 1.29 | 1.4 to 1.8 |
| 1,000 | 94.2 to 96.3% | 93 to 95% | 1.00 to 1.03 | 1.4 to 1.8 |

The 88% is the log loss, whose tail 64 rows miss. The first version printed a change of cost of "+0.0000 (+0.0000 to +0.0000)" when no action differed on 228 rows. Each variance now includes two further errors.
The cost's error is at least that of [realized-cost.md](realized-cost.md), which allows for a rare, costly label.

The rows of one tower are not independent. Errors by tower were left out, because they are useless with two or three towers. The intervals thus describe the sampled towers.
