# A sigmoid, a reshape or an ensemble hid a mask

Found by a model that tested imported models. With a masked logit before a final `Sigmoid`, 43% of the shed rows of a barred cell
got `move`. Behind a `Reshape` or the mean of two softmaxes, action costs chose a masked neighbour in 6% of the decisions.

**Cause.** The import recognized only a `Softmax` that was the last node, and gave any other 0 the probability 0.000001.

**Fix.** It reads the input of a final softmax or sigmoid through reshapes. It keeps the zeros of a mixture of softmaxes, and of a
masked `p` in `[1 - p, p]`. Following every product was rejected: the votes of nearest neighbours would become masks.

**Cost.** A class counts as masked if all softmaxes of a mixture underflow, at gaps of about 100.

## Other nodes after the activation

A mask before a sigmoid inside `[1 - p, p]`, in one column of a softmax, in a mean of sigmoids or in normalized sigmoids was still lost.
Their zeros prove nothing, because a sigmoid rounds to 0 from a logit of about -18.

| Option | Why not |
| --- | --- |
| One more pattern for each form | Each exporter selects a column differently, and a mean of sigmoids has no logit to read |
| Clip the logits of the activation, so that only a mask gives 0 | It changes normalized sigmoids whose probabilities are all small |
| **Run the nodes after the activation a second time, on logits that are 0 unless they are masks** | |

A class is masked if both results are below 0.000001, so no probability changes by more.

**Cost.** About ten small nodes, and only if the logits [can hold a mask](mask-before-last-layer-lost.md).
Other models, such as scikit-learn's networks, keep their graphs. A stored import gains its masks only when its files are published again.

**Test.** `test_masked_class_is_never_the_action` and the tests of binary models in
`tests/model/test_served_actions.py`.
