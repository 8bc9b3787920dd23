import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from cellcascade.delta.id_set import DeltaIdSet
from cellcascade.delta.records import DeltaId, parse_delta_id
from cellcascade.errors import InputError

ALL_IDS = [DeltaId("t", boot * 16, sequence) for boot in "ab" for sequence in range(12)]


def build_set(delta_ids):
    id_set = DeltaIdSet()
    for delta_id in delta_ids:
        id_set.add_id(delta_id, delta_id.sequence)
    return id_set


@given(st.lists(st.sampled_from(ALL_IDS)), st.lists(st.sampled_from(ALL_IDS)))
def test_update_matches_the_builtin_set(left_ids, right_ids):
    union = build_set(left_ids)
    assert union.update(build_set(right_ids)) == (not set(right_ids) <= set(left_ids))
    union = msgspec.msgpack.decode(msgspec.msgpack.encode(union), type=DeltaIdSet)
    assert {delta_id for delta_id in ALL_IDS if delta_id in union} == {*left_ids, *right_ids}


@given(st.permutations(ALL_IDS))
def test_consecutive_ids_form_one_range_in_any_order(delta_ids):
    assert list(build_set(delta_ids).ranges.values()) == [((0, 12, 11),)] * 2


@given(st.lists(st.sampled_from(ALL_IDS)), st.integers(0, 13))
def test_horizon_keeps_every_later_id_and_an_old_copy_restores_none(delta_ids, horizon):
    id_set = build_set(delta_ids)
    id_set.raise_horizon(horizon)
    assert all(delta_id in id_set for delta_id in delta_ids if delta_id.sequence >= horizon)
    assert all(end > horizon for ranges in id_set.ranges.values() for _, end, _ in ranges)
    assert not id_set.update(build_set(delta_ids))


def test_parse_delta_id_inverts_str():
    assert parse_delta_id(str(ALL_IDS[11])) == ALL_IDS[11]


@pytest.mark.parametrize("text", ["", "t.1", f"t.{'a' * 16}.-1", f"t.{'a' * 16}.1.2", f"../t.{'a' * 16}.1"])
def test_parse_delta_id_rejects_other_text(text):
    with pytest.raises(InputError, match="does not have the form"):
        parse_delta_id(text)
