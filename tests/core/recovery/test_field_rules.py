"""Every field of the core's state has a rule for a recovery and a restore, and every commit keeps the invariants."""

import pytest
from msgspec.structs import replace

from cellcascade.core.policy.state import CoreState
from cellcascade.core.recovery.field_rules import RELEASE_RULES, STATE_RULES, Rule
from cellcascade.core.recovery.merge import MAX_UNITED_COUNTS
from cellcascade.generation.manifest import Release
from tests.core.virtual_core import run_on_core


@pytest.mark.parametrize(("record_type", "rules"), [(Release, RELEASE_RULES), (CoreState, STATE_RULES)])
def test_every_field_has_a_rule(record_type, rules):
    assert set(record_type.__struct_fields__) == set(rules), "declare the rule in core/recovery/field_rules.py"


def test_every_united_field_has_a_bound():
    assert set(MAX_UNITED_COUNTS) == {name for name, rule in RELEASE_RULES.items() if rule is Rule.UNITED}


@pytest.mark.parametrize(
    ("change_state", "invariant"),
    [
        (lambda state: replace(state, retained=()), "are retained"),
        (lambda state: replace(state, paused=True), "the release has the pause"),
        (lambda state: state.update_release(pending_folds=(1,)), "no pending fold is served"),
        (lambda state: replace(state, release=replace(state.release, pinned=(1,))), "a higher sequence"),
    ],
)
@run_on_core(core_ids=("east",))
async def test_core_commits_no_state_that_violates_an_invariant(core, change_state, invariant):
    replica = core.services["east"].replica
    base = await replica.read_snapshot()

    with pytest.raises(AssertionError, match=invariant):
        await replica.commit_state(base, change_state(base.state))
