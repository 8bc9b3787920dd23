# A class that the tower model cannot predict broke the class-order check

Found by a model that tested imports, in two forms. A rare class depended on a feature that only the hub model reads.

- A pair with two other classes swapped was released, and 45 of 48 escalated actions were wrong.
- A valid pair was refused.

**Cause.** The check required a match (a correlation above 0.6) for every class, so one class without a match disabled it. If the rare class
did follow a common one, the sign of its own correlation decided, and that sign is noise.

**Fix.** If all classes match, a negative correlation counts only if the matched class is displaced too. In addition, two displaced classes that
are the mutual best match of a hub class suffice, or one with a correlation above 0.8. Their probabilities must vary: without that condition,
chance cycles refused valid pairs with 16 to 255 classes on 32 rows. Requiring a cycle missed rotations through the unpredictable class.

**Measured.** The thresholds were chosen on 6,441 synthetic scikit-learn pairs and tested on 2,917 others: 2 to 255 classes (rare, similar,
ordinal, weak or hidden from the tower model), five model types, and tower models that read from one feature to all. Each pair was checked on
probe rows and on 32, 200 and 2,000 real rows.

| Refused, of 11,668 checks | Before | After |
| --- | --- | --- |
| Correct order | 28 | 11 |
| The two commonest classes swapped | 2,335 | 3,945 |
| The commonest and the rarest swapped | 2,288 | 3,290 |
| All classes rotated | 2,496 | 4,585 |

Of the 11, four were on 32 real rows, and seven on probe rows far from the scale of the training rows.

**Cost.** On the first set, 35 of the 4,955 detections of swapped common classes were lost.

**Limit.** A permutation passes if the two models correlate weakly in either order. So it does on most probe rows of a model with unscaled
inputs. Only labels reveal it then: calibration rows, trusted rows or the deferred validation.

**Test.** `tests/model/test_class_order.py`. [class-order-evidence.md](../class-order-evidence.md) later closed the limit.
