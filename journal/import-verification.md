# An imported model gives its own answers

## Problem

Version 0.1.0 took an output for probabilities if 16 random rows summed to 1, ignored the label output, and compared
only row 0 of a batch with the same row alone. A two-class `SVC()` was served inverted. An LSTM without `batch_first`
passed, because row 0 is the one row that it computes correctly.

## What exporters write

We exported 37 classifier configurations with two and three classes (skl2onnx 1.21, onnxmltools 1.16), and compared each
file with its framework on 2,000 rows.

| Export | Finding | Now |
| --- | --- | --- |
| `SVC`, two classes | Columns are `[d, -d]`: 2,000 actions inverted | Column 0 is the logit of class 1 |
| `SVC`, three classes | The label breaks tied votes differently from the scores: 6 to 13 rows | The label breaks ties |
| `SVC`, `ovo`, three classes | Three pairwise scores resemble three classes: 1,475 rows | Refused |
| `SVC(probability=True)` | The label is not the most probable class: 16 and 48 rows | Refused unless declared |
| `LinearSVC`, `RidgeClassifier`, two classes | One column | Accepted |
| `raw_scores`, two classes | The softmax of `[-d, d]` doubles the logit | One column is the logit |
| `SGDClassifier("modified_huber")`, three classes | Clipped probabilities tie: 193 rows | The label breaks ties |
| `OneVsRestClassifier(LinearSVC())` | Decision values are divided by their sum; with two classes the file itself is wrong on 513 rows | Refused |

## Options

- More rows for the same test of values. It cannot work: a one-column logit may lie between 0 and 1 on every test row.
- A mandatory declaration. It breaks every documented recipe, and an operator would declare the `SVC` wrongly.
- Chosen: follow the output back through selections and arithmetic to the operators that produce it. Values can only
  contradict that result, and then a declaration is required.

The imported model is then compared with the unmodified graph, in 19 shuffled batches of 1 to 296 rows. The rows have
several scales, because a saturated softmax hides a dependence on other rows. The same comparison covers opset conversion
and the unpacking of inputs. It is a test and not a proof: a dependence that none of these rows excites passes.

Refusing every file whose label differs from its highest score was rejected. That would refuse a three-class `SVC`
only when a test row hit one of its 0.3% of ties, and serve it wrongly otherwise, so that case is found by its operator.
