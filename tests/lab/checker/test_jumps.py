"""Plants admissions and refusals on both sides of a jump of generation numbers."""

import pytest
from msgspec.structs import replace

from tests.lab.checker.synthetic_history import SyntheticHistory

FIRST = 2_000_000


def build_history(head, parent=6, is_confirmed=True):
    """Return generations 1 to 6, and FIRST to `head` after `parent`."""
    history = SyntheticHistory()
    if is_confirmed:
        history.add_event(12.5, "core", "jump_confirmed", base_generation=parent, generation=FIRST)
    for number in range(FIRST, head + 1):
        history.add_copy(number, source=parent, parent=number - 1 if number > FIRST else parent, time_s=13)
    return history


def count_admission_violations(history, base, directory):
    delta_id = history.find_events("delta_acknowledged", base_generation=5)[0]["delta_id"]
    for event in history.find_events("delta_admitted", delta_id=delta_id):
        event["time_s"] = 20
    history.find_events("delta_acknowledged", delta_id=delta_id)[0]["base_generation"] = base
    return history.check(directory).violations["staleness"]


def count_refusal_violations(history, base, directory):
    history.add_event(20, "tower", "delta_refused", delta_id="old", base_generation=base, reason="stale")
    return history.check(directory).violations["staleness"]


@pytest.mark.parametrize(
    ("base", "head", "is_stale"),
    [
        (4, FIRST, False),
        (3, FIRST, True),
        (6, FIRST + 2, False),
        (6, FIRST + 3, True),
        (FIRST, FIRST + 3, False),
        (FIRST, FIRST + 4, True),
    ],
)
def test_generations_on_both_sides_of_a_jump_count(base, head, is_stale, tmp_path):
    assert count_admission_violations(build_history(head), base, tmp_path / "admitted") == is_stale
    assert count_refusal_violations(build_history(head), base, tmp_path / "refused") == (not is_stale)


def test_lost_generations_that_a_hub_has_learned_count_whatever_the_core_confirms(tmp_path):
    assert count_admission_violations(build_history(FIRST, parent=3), 3, tmp_path) == 1


@pytest.mark.parametrize(("base", "is_stale"), [(3, True), (4, False)])
def test_lost_generations_that_a_hub_has_learned_justify_a_refusal(base, is_stale, tmp_path):
    assert count_refusal_violations(build_history(FIRST, parent=base), base, tmp_path) == (not is_stale)


def test_head_that_no_hub_has_learned_justifies_no_refusal_across_a_confirmed_jump(tmp_path):
    history = build_history(FIRST)
    for event in history.find_events("head_learned", generation=FIRST):
        event["generation"] = 6
    assert count_refusal_violations(history, 6, tmp_path) == 1


def test_refusal_across_a_jump_that_the_hubs_have_not_confirmed_is_justified(tmp_path):
    assert count_refusal_violations(build_history(FIRST, is_confirmed=False), 6, tmp_path) == 0


def test_confirmation_of_a_jump_to_a_lower_number_justifies_no_refusal(tmp_path):
    history = SyntheticHistory()
    history.add_event(12.5, "core", "jump_confirmed", base_generation=FIRST, generation=6)
    assert count_refusal_violations(history, 5, tmp_path) == 1


@pytest.mark.parametrize("use", [None, "fold_finalized", "generation_activated", "generation_adopted"])
def test_refused_delta_may_be_in_a_lost_fold_only_if_that_is_void(use, tmp_path):
    history = build_history(FIRST, parent=5, is_confirmed=False)
    history.find_events("delta_acknowledged", base_generation=5)[0].update(
        event="delta_refused", reason="stale", time_s=20
    )
    history.find_events("generation_activated", generation=6)[0]["event"] = use or "transfer_started"
    assert history.check(tmp_path).violations["staleness"] == bool(use)


@pytest.mark.parametrize(
    ("lineages", "served_number", "base", "is_stale"),
    [
        ((2, 3, 4), 6, 4, False),
        ((2, 3, 4), 6, 3, True),
        pytest.param((2, 2, 2), 6, 4, True, id="one_lineage"),
        pytest.param((2, 3, 4), 7, 4, True, id="served_fold"),
    ],
)
def test_group_counts_as_one_generation_only_if_it_has_unserved_folds_of_different_lineages(
    lineages, served_number, base, is_stale, tmp_path
):
    history = SyntheticHistory()
    for number, lineage in enumerate(lineages, 7):
        history.manifests[0] = replace(history.manifests[2], lineage=lineage, group_start=7 * (number > 7))
        history.add_copy(number, source=0, parent=number - 1, time_s=13, is_rollback=False)
        del history.manifests[0]
    for event in history.find_events("generation_activated"):
        event["generation"] = min(event["generation"], served_number)
    assert count_admission_violations(history, base, tmp_path) == is_stale
