"""What every committed state must satisfy. This module does no I/O."""

from collections.abc import Container

from cellcascade.core.policy.state import CoreState


def check_transition(previous: CoreState, state: CoreState, manifest_numbers: Container[int]) -> None:
    """Assert that a commit of `state` breaks no invariant. One that an earlier release has broken may stay so."""
    broken = _list_violations(state, manifest_numbers) - _list_violations(previous, previous.retained)
    old, new = previous.release, state.release
    is_same_epoch = state.min_generation == previous.min_generation and state.promise == previous.promise
    orders = {
        "the epoch never decreases": state.min_generation >= previous.min_generation,
        "the head never decreases in an epoch": not is_same_epoch or new.head >= old.head,
        "the released number never decreases in an epoch": not is_same_epoch or new.released >= old.released,
        "a changed release has a higher sequence": new == old or new.sequence > old.sequence,
        "confirmed revocations stay": new.revocations_version >= old.revocations_version,
    }
    broken.update(name for name, holds in orders.items() if not holds)
    assert not broken, f"release {new.sequence} with head {new.head} violates: {'; '.join(sorted(broken))}"


def _list_violations(state: CoreState, manifest_numbers: Container[int]) -> set[str]:
    release, retained = state.release, set(state.retained)
    in_trial = [number for number in (release.canary, release.staged) if number]
    invariants = {
        "the retained generations ascend": list(state.retained) == sorted(retained),
        "each retained generation has a manifest": all(number in manifest_numbers for number in retained),
        "the head and the released generation are retained": {release.head, release.released} - {0} <= retained,
        "the branch tips and the pending folds are retained": {*state.branch_tips, *release.pending_folds} <= retained,
        "the released generation is not above the head": release.released <= release.head,
        "a generation in trial is above the released one": all(number > release.released for number in in_trial),
        "no pending fold is served": {release.released, *in_trial}.isdisjoint(release.pending_folds),
        "the release has the pause": release.paused == state.paused,
        "the release has the validation rows": release.validation_rows == state.validation_rows,
    }
    return {name for name, holds in invariants.items() if not holds}
