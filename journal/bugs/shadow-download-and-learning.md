# A shadow's download stopped learning, and learning restarted that download

Found by a model testing releases. No fold became final while the hubs downloaded a large shadow. On a tower, each activation deleted the partial
download.

**Cause.** One loop awaited the shadow before the pending folds. A tower kept only the packages of generations above the active one.

**Fix.** The released generation, the trial, the shadow and the folds each have a loop. A tower keeps its shadow's packages until it has the model.

**Cost.** Up to two more open calls to each hub machine.

**Tests.** `tests/core/release/test_shadow_runs.py` and `tests/tower/generations/test_rollouts.py`.
