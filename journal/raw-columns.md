# `train` gives the same model for the same information

## Problem

`train --rows` standardized each column by its mean and deviation, and held out the end of the file. The table has the tower model's log loss
on 5,000 new rows, after 2,000 steps on 5,000 rows of four features, one seed. The last three cases change the column after training.

| Column | Before | After |
| --- | --- | --- |
| Clean | 0.106 | 0.103 |
| Five values of 1e9 | 0.317 | 0.103 |
| 2% of -32768; 30% of 65535 (such rows hold less information) | 0.317; 0.317 | 0.112; 0.183 |
| Log-normal with σ = 2 | 0.152 | 0.103 |
| Always 0, later up to 1e8 | 0.540, all escalated | 0.103 |
| 0.3 ± 1e-5, later 0.31 | 13.0 | 0.113 |
| 1 in 20 rows, later 10,000 | 13.0 | 0.108 |

## Options

- **Zero weights for a constant column** existed, and did not hold: Adam turns the L1 penalty into full steps. The column is now left out of the
  training and gets the scale 0, so tower training cannot revive it either.
- **A median and a robust scale** alone make a sentinel an input of 1e8. An `asinh` leaves the lower half of a log-normal column squeezed. Neither was built.
- **A map to normal ranks** is bounded, and nearly the same for every monotonic encoding of a column. It applies only to irregular columns.
- **A new tensor in the built-in MLP** would be ignored by nodes of 0.4.3, which would answer wrongly. Frozen ReLU layers cannot clip both sides for the
  trainer of that release. The map is therefore a prefix in an ONNX graph, which every release serves and trains.
- **A random or stratified split** fixes a sorted file, but leaks correlated rows into the printed loss, and still depends on the order. `train` now
  measures on the end of the file, and then trains again on all rows in a canonical order. That doubles its time.

## The same trust elsewhere

| Where | Fault | Fix |
| --- | --- | --- |
| Row encoding | 2% of sentinels stretched the grid until rows travelled exactly | The grid covers the usual values: 9 bits, as for clean rows |
| The gate's scorer | It weighted rounding noise, so a later change could decide every escalation | Constant and narrow columns get no weight |
| Adapters, defaults of new values | Means and deviations | Medians and spreads |
| Tower training | One sentinel set its batch's learning rate to nearly 0. With 5% of them, three periods lowered the loss from 0.513 to 0.494, against 0.319 | Long rows shrink. At a fixed length, 0.354; inversely to their length, 0.322 |

A limit of 10 on scaled values changed two columns of the traces, and `bench quality` lost 0.0002 to 0.002 there. At 16 it changes none.
The hubs' screening still uses mean magnitudes, on purpose: a sentinel among normalized features is a broken sensor.

**Test.** `tests/model/training/test_raw_rows.py`.
