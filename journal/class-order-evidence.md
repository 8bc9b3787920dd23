# A pair needs evidence of its class order, and a file of its framework's answers

## Class order

**Problem.** The check looked for evidence of a permutation, and accepted a pair when it found none. On 2,344 synthetic pairs (2 to 8 classes;
logistic regression, forest, MLP and LightGBM; standardized, unit, dBm and mixed units; towers with half or all of the features), it accepted
2,770 of 4,688 permuted pairs on synthetic rows.

**Decision.** Reverse the burden. `publish` sends the decision types for which it has neither names, a common origin nor calibration rows. The
core decides those, because it may hold labelled rows: a running fleet then needs no new option.

| Rule on synthetic rows: the log odds of each two classes correlate above | Permuted pairs accepted, of 4,688 | Correct standardized pairs accepted |
| --- | --- | --- |
| 0.2 | 44 | 82% |
| 0.5 | 15 | 61% |
| 0.5, and each model chooses several classes | 2 | 60% |
| 0.6, likewise (from here, another draw of the swaps) | 2 | 70% of binary pairs, 34% of others |
| 0.3, likewise | 6 | 88%, 61% |
| **0.3, and 0.5 on average, likewise** | **2** | **76%, 59%** |

The thresholds were chosen on these pairs. Almost no pair with dBm inputs passes, because synthetic rows saturate it. Requiring unsaturated
probabilities, or agreeing actions, removed no further error. At 0.5, both errors had mixed units. Another floor for the logarithm changed little.

**Labels.** Comparing the log loss before and after a swap was the first guess. Class weights mislead it, so the ranking of the two classes'
rows decides, and the loss only where the ranking shows nothing. Weights that equalize two classes then still made a tiny gain significant, so the
gain must also be 0.5 per row. With 400 rows, 0 of 2,344 correct pairs were refused, with or without balanced weights; with 1,000 rows, 2.
The core's rule accepted no swapped binary pair, and 88 of 1,142 pairs with two of 3 to 8 classes swapped. On calibration rows, 58 of 1,202
swapped binary pairs passed this test.

**Cost.** A pair of unrelated random models, as in a load test, now needs `--skip-validation`. A valid pair whose models correlate
weakly needs `--calibration-rows` for a first import.

## The framework's answers

They are columns of the rows file. A second file was rejected, because its rows can get out of step. A plain tolerance refused a valid
forest behind a scaler: on integer features, float64 and float32 take different branches at a threshold. A share of tolerated rows alone would hide
a fault in a rare category. So a differing row is excused only if rounding its features moves the file's own answer as far.

Running the documented recipes found that pandas refuses float64 probabilities in a column that float32 ones had created.

**Tests.** `tests/model/test_class_order.py`, `tests/core/release/test_class_evidence.py`, `tests/model/test_framework_check.py`.
