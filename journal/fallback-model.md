# A fallback model of 1.5 kB for each decision type

**Problem.** Shedding keeps the other rows on time, but a handoff that gets an error still has to be decided. The answer must cost far less
than the tower model's 100 µs per row.

## Where it lives

| Option | Result |
| --- | --- |
| A frozen tensor of the tower model | A patch must reproduce a spec bit for bit, so every patch would have to carry it |
| A blob that the manifest names | Transfers, retention, the archive, backups and recovery would each need to know it |
| Each tower distills its own | No content hash covers it, and no checker can recompute its answers |
| **A trailing field of each gate** | Chosen. It follows every path that gates take. Manifests grow by 3 kB, so the core's list of 256 manifests grows by 0.8 MB per commit |

Release 0.4.3 decodes such a gate but leaves the field out of the content hash, so the core omits it until the fleet's format is raised.
A 0.4.3 client raises `ValueError` on an unknown reason, so the answer has the existing reason `LOCAL_DEADLINE` and a new flag.

Gates also travel in exported files, whose weights a user can edit. So the model stores a hash of its teacher's tensors, graph and temperature, and the core
distills again if that differs. An unchanged tower model thereby keeps its content hash.

## Size and training

The divergence from the tower model on held-out days of the real traces (handoff, interference). A constant has 0.074 and 0.188. One run each.

| Rows | Units | Steps | Divergence | Time for each type |
| --- | --- | --- | --- | --- |
| 4,096 | 1, nearly linear | 300 | 0.018, 0.051 | 50 ms |
| 4,096 | 8 | 300 | 0.009, 0.042 | 90 ms |
| **4,096** | **16** | **300** | **0.006, 0.008** | **80 ms** |
| 4,096 | 32 | 300 | 0.005, 0.006 | 70 ms, and twice the size |
| 4,096 | 16 | 300 at the default rate of 0.01 | 0.009, 0.017 | 80 ms |
| 4,096 | 16 | 1,000 | 0.004, 0.004 | 180 ms |
| 400 | 16 | 300 | 0.017, 0.031 | |
| 400, and rows mixed from them | 16 | 300 | 0.009, 0.011 | |
| 100 | 16 | 300 | 0.026, 0.097 | |
| 100, and rows mixed from them | 16 | 300 | 0.012, 0.013 | |
| Random, on the inputs' scale | 16 | 300 | 0.007, 0.016 | |

The teacher labels any row, so mixed rows remove most of the need for real ones. A wrong guess was that independent random rows would be useless: they are
better than 400 real rows without mixing. Without a known scale they would be arbitrary, so such an import gets no fallback model until the fleet has rows.
Distillation takes 5% of a simulated seed's time, which is why the step count is not higher.

**Cost in quality,** over three folds and three seeds: log loss 0.2463 against 0.2400, and 0.203 against 0.192 in handoff cost at 5:1. That keeps 88% of the tower model's gain over
never handing off. Without costs, the rare positive actions suffer more: handoff recall is 5% instead of 8%.

**Masks.** A model can exclude a class with a logit of -inf, such as a neighbour that does not exist. A student only learns that softly. If it chooses an excluded class on
any distillation row, the decision type gets no fallback model.

## Counting

The fallback model's confidence does not say whether the tower model would have escalated, least of all in an avalanche. Shedding ignores a row's content, so the tower applies the
share among its computed rows. In a lab run it reported 3,158 misses, and the checker, which runs the tower model on every shed row, found 3,235.

Shedding also hid a slow model from trials. A model that was 10% too slow used to make 99% of the rows late, and now sheds 10%, which is below the limit of 20% late rows.
Shed rows therefore have a check of their own.
