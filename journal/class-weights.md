# Keeping the imported operating point

## Problem

Learning minimized the plain log loss, which removes the shift of a classifier with `class_weight="balanced"`. Without any drift, its recall
of a 5% class fell from 88% to about 25% in seven `healthy` generations.

## Options

| Option | Why not |
| --- | --- |
| Remove the shift from the model, and declare equivalent action costs | It changes the probabilities that clients get. The next import would inherit the costs. One matrix cannot serve a weighted tower model and a plain hub model. The gate would escalate near 1/2, far from the threshold. |
| Subtract the shift from the logits in training | Trainer plug-ins would not |
| **Store weights in the gate, and resample the outcomes** | |

The weights affect no answer, so they are outside the content hash, and older towers may ignore them. With towers of 0.4.3 and the new core, the
step search alone kept the recall at 88%.

The shift is fitted together with a slope, because an overconfident model also has the wrong mean probability on a rare class. A first version took
a constant model for a balanced one, so the fit must also explain 3% of the constant's loss.

## Calibration rows can lie, or be absent

A plain model on rows with equal class counts shows weights of 26:1 the wrong way, and a balanced model on them shows none. Weights are therefore
provisional until the fleet's outcomes confirm them. The table gives the recall after 40 generations in one process, for imports without calibration
rows, on 2 to 8 towers.

| Design | Logistic, 84% at first | Forest, 83% | 1% class, 93% | 32 outcomes a period, 84% |
| --- | --- | --- | --- | --- |
| Keep the first significant estimate | 75% | 76% | 72% | 81% |
| Replace it with each more precise one | 83% | 95% | 65% | 74% |
| **That, with steps of at most 1/16 until 100 rare labels** | **84%** | **88%** | **91%** | **79%** |
| With 8,000 calibration rows | 84% | 84% | 90% | 84% |

The second design was expected to converge. Instead the model followed each estimate's error, and the next estimate, on mostly the same rows, added
that error again. Measuring against the import's own weights would avoid the slow steps, but the core may no longer retain them.

## A bias is not a declaration

At first, measured weights counted like declared costs, so an import had to be worse under the old weights and under its own. A model is never worse
under its own. On daemons, a classifier whose intercept was too low by 3 showed weights of 20:1, passed the trusted rows and the trial, and stayed `healthy`
with a handoff recall of 3.5% instead of 57%. Removing the shift had also hidden it from the log loss, and learning kept it.

No row can tell such a bias from class weights, so only the operator can. Unconfirmed weights are now replaced by the reference's in the one comparison that
every stage uses, and in the log loss of the import's validation: with a 5% class, never handing off costs almost as little as the plain model's actions. Refusing every change of the weights at `publish` was rejected: two measurements of one model on 400 rows often differ by more than the limit of 1.5.

A gate of 0.4.3 first decoded as having final weights, and none. A rollback to a weighted import of that release then lost its recall again, so the
default of the field is now "provisional".

## Overconfidence is not a weight

The slope did not keep overconfidence from counting as a shift. A model of a 10% class with the right mean probability needs a slope below 1 *and* a bias, and the
bias passed for weights. The temperature was fitted with those divided out, but served with them, which pulled every probability over the costs' threshold.

| Option | Why not |
| --- | --- |
| A bias in the gate | It gives the best log loss, but is a new hashed field that towers of 0.5.0 would ignore, and it still guarantees nothing about the cost |
| Fit the shift at slope 1 | Not built. The logits of a deep tree are saturated, so a small error of its mean needs a large shift |
| **Limit the shift to the weights at which training leaves the biases alone, and guard the cost** | |

Those weights solve one linear system of the soft confusion matrix, and are 1 for a model whose mean probabilities are right. The guard is needed too: the tree below never
had false weights. Handoff share and cost per row on 34,142 rows of held-out driving days, with costs `[[0, 1], [8, 0]]`, in one process; learning is 10 generations on those rows:

| Model | Framework | `publish`, 0.5.0 | `publish`, now | Learned, 0.5.0 | Learned, now |
| --- | --- | --- | --- | --- | --- |
| LightGBM, 300 trees | 22%, 0.391 | 35%, 0.395 | 27%, 0.379 | 22%, 0.381 | 22%, 0.382 |
| MLP | 19%, 0.461 | 50%, 0.513 | 29%, 0.450 | 50%, 0.500 | 20%, 0.429 |
| Tree of depth 12 | 19%, 0.516 | 79%, 0.829 | 19%, 0.516 | 78%, 0.825 | 20%, 0.511 |
| Naive Bayes | 26%, 0.479 | 100%, 0.914 | 36%, 0.461 | 42%, 0.486 | 42%, 0.486 |
| Logistic | 25%, 0.452 | 25%, 0.452 | 25%, 0.452 | 24%, 0.449 | 24%, 0.449 |
| LightGBM, balanced | 62%, 0.568 | 67%, 0.614 | 62%, 0.568 | 62%, 0.567 | 62%, 0.567 |
| Logistic, weights 1 and 3 | 57%, 0.566 | 67%, 0.629 | 57%, 0.566 | 57%, 0.560 | 57%, 0.560 |

Stored generations are not rewritten. Learning has trained their false weights into the biases, so outcomes now confirm them, and only the original file
still has the operating point. The operator publishes it again.

## Cost

A small fleet learns 16 times more slowly until the core has 100 rare labels: 31 generations with two towers and a 5% class. Calibration rows
that hold as many avoid that.
