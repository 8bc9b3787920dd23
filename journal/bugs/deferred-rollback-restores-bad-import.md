# A bad hub model that was published twice was rolled back to itself

Found by a model that tested releases. Two imports with an untrained hub model passed their trials before any outcome was reported. The second
failed its deferred validation, and the rollback restored the first, which then only became `unhealthy`.

**Cause.** An import forgot what its failure should restore as soon as a later one had passed its trial, although that one could still fail.

**Fix.** It keeps that baseline while the later import can still be rolled back. The oldest import is validated first, and if it fails, the later one
inherits its baseline. A baseline that has failed for another reason is replaced by the healthiest earlier generation.

**Cost.** The baselines of consecutive unvalidated imports stay retained, for at most 64 generations.

**Test.** `test_two_inverted_hub_models_are_rolled_back_to_what_preceded_both`.
