# Screening faulty towers

## Problem

Three of 30 towers with flipped labels raised the cascade's log loss on the traces from 0.244 to 0.267. Clipping does not help, because
their updates have a normal size, and validation does not, because their rows are among the validation rows. An acknowledged delta
must be folded, so only the hub can exclude one.

## Options

- **The hub evaluates the sample.** That needs the tower model of four generations in the hub's memory, and 32 rows are noisy. Instead, the
  tower scores 256 outcomes and reports the result. This assumes faults, not lies.
- **Compare the log loss.** Cells differ too much in difficulty. The loss minus the model's entropy is near 0 in any healthy cell.
- **Refuse the first outlier.** After drift, the first towers to report are outliers, and a refused delta is not replicated, so the other
  machines would keep comparing with old values. Accepting the first outlier shows it to every machine.
- **Refuse any large feature.** Raw bit rates and IDs differ by orders of magnitude between healthy towers. A magnitude therefore counts alone
  only where the fleet's features are normalized.

These four were decided by reasoning; only the chosen design was built.

## Results

Cascade log loss after 30 generations on the traces (three folds, three seeds):

| Case | Log loss |
| --- | --- |
| No faulty tower | 0.2442 |
| Three with flipped labels, no screening | 0.2670 |
| The core ignores outlier samples | 0.2429 |
| **The hub also refuses their deltas** (84 of 90) | **0.2435** |

The core's filter gives all of the gain here: with clean validation rows it shrinks the step, and without drift a small step costs nothing.
The hub's refusal keeps those updates out of the sum and tells the operator which tower to repair.

On the simulator with drift, features times 1,000 on three of 30 towers cost 0.0012 after 16 generations, and raw dBm on one of eight cost
0.0026. No healthy delta was refused during drift. On unseen recording days, about 2 of 900 healthy deltas were.

## Drift that spreads slowly

Drift on all towers at once refuses nothing. If it reaches the 30 towers over several periods, the first ones look faulty. The table gives the
largest delay, over three seeds, with which the cascade reaches 50%, 80% or 90% of the recovery that it makes without screening.

| Towers that start to drift in each period | Minimum loss difference 0.4 | **0.7** |
| --- | --- | --- |
| 30 | None | |
| 10 | 1 generation; 3 to 5 deltas refused | None; none refused |
| 3 | 2 generations; 5 to 12 deltas refused | None; none refused |

Stronger regional drift would still be refused. The higher minimum accepts more deltas of a partly faulty tower. With 15%, 30% and 45% of three
towers' labels flipped on the traces (three runs each), the hub refused 0, 27 and 79 of their 90 deltas instead of 7, 82 and 84. The cascade's log loss
was 0.237, 0.242 and 0.242, against 0.242 in each case before, and 0.240 without a fault. The minimum of 0.4 still applies together with an unusual magnitude.
