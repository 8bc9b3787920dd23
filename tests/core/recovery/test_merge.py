"""Properties of the one merge of core states, on histories that fork as they do after `exclude`."""

from unittest import mock

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from cellcascade.core.policy.state import CoreState
from cellcascade.core.recovery.merge import expand_release, merge_states
from cellcascade.generation import commands
from cellcascade.generation.graph import GenerationGraph
from cellcascade.generation.history import ReleaseRecord
from cellcascade.storage.blob_ref import compute_blob_ref

GRAPH = GenerationGraph({}, {})
NUMBERS = st.integers(1, 4)
STEPS = st.one_of(
    st.tuples(st.just("pause"), st.booleans()),
    st.tuples(st.just("validation"), NUMBERS),
    st.tuples(st.just("pin"), st.tuples(NUMBERS, st.booleans())),
    st.tuples(st.just("verdict"), st.tuples(NUMBERS, st.sampled_from(["healthy", "unverified", "unhealthy"]))),
    st.tuples(st.just("suspect"), st.tuples(NUMBERS, st.booleans())),
    st.tuples(st.just("unvalidated"), st.tuples(NUMBERS, st.booleans())),
    st.tuples(st.just("release"), NUMBERS),
)


def apply_step(state, kind, value):
    """Return the next state, and the subject and the value of the command if the step is one."""
    if kind == "pause":
        return replace(state, paused=value).add_request("id", commands.PAUSE), (commands.PAUSE, value)
    if kind == "validation":
        rows = compute_blob_ref(bytes(value))
        return replace(state, validation_rows=rows).add_request("id", commands.VALIDATION), (commands.VALIDATION, rows)
    if kind == "release":
        return state.update_release(head=value, released=value), None
    number, value = value
    if kind == "pin":
        pinned = {*state.release.pinned, number} if value else set(state.release.pinned) - {number}
        state = state.update_release(pinned=tuple(sorted(pinned)))
        return state.add_request("id", commands.format_pin_subject(number)), (number, value)
    if kind == "verdict":
        record = ReleaseRecord(generation=number, timestamp_seconds=0, kind="import", cause="publish", verdict=value)
        records = {item.generation: item for item in (*state.history, record)}
        failed = state.failed_ancestors | ({number: number} if value == "unhealthy" else {})
        state = replace(state, history=tuple(records[key] for key in sorted(records)), failed_ancestors=failed)
    else:
        name = "suspect_ancestors" if kind == "suspect" else "unvalidated_imports"
        entries = {key: item for key, item in getattr(state, name).items() if key != number}
        state = replace(state, **{name: entries | ({number: number} if value else {})})
    return state.update_release(), None


@st.composite
def draw_histories(draw):
    """Return the last state of each epoch, which continues any earlier state, and the last command on each subject."""
    states, last_states, last_commands = [CoreState()], [], {}
    for epoch in range(100, 100 * draw(st.integers(3, 6)), 100):
        state = draw(st.sampled_from(states))
        release = replace(state.update_release().release, sequence=epoch * commands.MAX_RELEASES_PER_GENERATION)
        state = replace(state, release=release, min_generation=epoch).update_release()
        for step in draw(st.lists(STEPS, max_size=8)):
            state, command = apply_step(state, *step)
            states.append(state)
            last_commands.update([command] if command else [])
        last_states.append(state)
    copies = [*last_states, *draw(st.lists(st.sampled_from(states), max_size=3))]
    unique = {state.release.sequence: state for state in copies}.values()
    sources = [expand_release(state.release) if draw(st.booleans()) else state for state in unique]
    return draw(st.permutations(sources)), last_commands


def find_newest(states):
    return max(states, key=lambda state: state.release.sequence)


@given(draw_histories(), st.data())
def test_order_of_the_other_states_does_not_matter(history, data):
    (own, *others), _ = history
    newest, permuted = find_newest([own, *others]), data.draw(st.permutations(others))
    assert merge_states(own, others, newest, GRAPH) == merge_states(own, permuted, newest, GRAPH)


@given(draw_histories())
def test_merged_knowledge_does_not_depend_on_which_state_is_the_own_one(history):
    states, _ = history
    results = [
        merge_states(own, [item for item in states if item is not own], find_newest(states), GRAPH) for own in states
    ]
    for name in (
        "paused",
        "validation_rows",
        "history",
        "failed_ancestors",
        "suspect_ancestors",
        "inactive_validations",
    ):
        assert all(getattr(result, name) == getattr(results[0], name) for result in results), name
    assert len({(result.release.pinned, result.release.recovery.command_sequences) for result in results}) == 1


@given(draw_histories(), st.data())
def test_second_merge_changes_nothing(history, data):
    states, _ = history
    own = find_newest(states)
    merged = merge_states(own, [state for state in states if state is not own], own, GRAPH).update_release()
    repeated = data.draw(st.lists(st.sampled_from(states)))
    assert merge_states(merged, repeated, merged, GRAPH) == merged
    assert not any(commands.has_newer_command(state.release, merged.release) for state in states)


@given(draw_histories())
def test_last_command_on_each_subject_survives(history):
    (own, *others), last_commands = history
    merged = merge_states(own, others, find_newest([own, *others]), GRAPH)
    assert merged.paused == last_commands.pop(commands.PAUSE, False)
    assert merged.validation_rows == last_commands.pop(commands.VALIDATION, None)
    assert set(merged.release.pinned) == {number for number, is_pinned in last_commands.items() if is_pinned}


@given(draw_histories())
def test_commands_merge_one_at_a_time_as_they_do_at_once(history):
    (own, *others), _ = history
    merged = own.release
    for state in others:
        merged = commands.merge_commands(merged, [state.release])
    assert merged == commands.merge_commands(own.release, [state.release for state in others])


@given(st.data())
def test_forgotten_subjects_lose_no_pin_and_end_every_recovery(data):
    with mock.patch.object(commands, "MAX_UNPINNED_SUBJECT_COUNT", 1):
        (own, *others), last_commands = data.draw(draw_histories())
        merged = commands.merge_commands(own.release, [state.release for state in others])
        assert not any(commands.has_newer_command(state.release, merged) for state in others)
    assert set(merged.pinned) >= {key for key, value in last_commands.items() if isinstance(key, int) and value}


@pytest.mark.parametrize(("is_validation_open", "expected"), [(True, {2: 2}), (False, {})])
def test_only_a_finished_validation_ends_the_suspicion_of_another_epoch(is_validation_open, expected):
    """Import 2 is cleared of its predecessor's fault, and then suspect by itself. A recovery misses the suspicion."""
    record = ReleaseRecord(generation=2, timestamp_seconds=0, kind="import", cause="publish", verdict="unverified")
    cleared = CoreState(history=(record,), unvalidated_imports={2: 1}, refuted_imports=(2,)).update_release()
    suspect = replace(cleared, suspect_ancestors={2: 2}, refuted_imports=()).update_release()
    recovered = replace(cleared, min_generation=100, unvalidated_imports={2: 1} if is_validation_open else {})
    recovered = replace(recovered, release=replace(suspect.release, sequence=1000)).update_release()

    merged = merge_states(recovered, [suspect], recovered, GRAPH)

    assert merged.suspect_ancestors == expected
    assert merged.refuted_imports == (() if expected else (2,))
