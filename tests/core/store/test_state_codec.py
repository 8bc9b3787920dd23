import msgspec
import pytest

from cellcascade.core.policy.state import CoreState
from cellcascade.core.store.state_codec import MAX_STATE_BYTES, decode_epoch, decode_state, encode_state
from cellcascade.errors import InputError
from cellcascade.generation.history import ReleaseRecord
from cellcascade.model.spec import DecisionType
from cellcascade.model.training.scores import HeadScore
from tests.core.virtual_core import run_on_core


def build_record(generation, counts):
    scores = (HeadScore(DecisionType.HANDOFF, 1.0, counts, counts),)
    return ReleaseRecord(generation=generation, timestamp_seconds=0.0, kind="import", cause="", tower_scores=scores)


@pytest.mark.parametrize("encode", [msgspec.msgpack.encode, encode_state])
def test_only_scores_above_their_limit_are_omitted(encode):
    valid, invalid = build_record(1, (5,)), build_record(2, (2**54,))
    state = decode_state(encode(CoreState(paused=True, history=(valid, invalid))))
    assert state == CoreState(paused=True, history=(valid, msgspec.structs.replace(invalid, tower_scores=())))


def test_oldest_scores_are_omitted_from_a_state_above_the_size_limit():
    history = tuple(build_record(number, (2**40,) * 255) for number in range(1, 257))
    data = encode_state(CoreState(history=history))
    assert len(msgspec.msgpack.encode(decode_state(data))) <= MAX_STATE_BYTES
    decoded = decode_state(data).history
    assert len(decoded) == 256 and not decoded[0].tower_scores and decoded[-100:] == history[-100:]


def test_compressed_state_is_restored_whole_and_shows_its_format_and_epoch():
    state = CoreState(min_generation=100_001, history=tuple(build_record(key, (key,)) for key in range(1, 257)))
    data = encode_state(state)

    assert len(data) < len(msgspec.msgpack.encode(state)) / 4
    assert decode_state(data) == state
    assert decode_epoch(data) == 100_001 and msgspec.msgpack.decode(data)["format_version"] == state.format_version


@pytest.mark.parametrize(
    ("changes", "message"),
    [({"paused": 2}, "could not read back"), ({"collector_id": "x" * MAX_STATE_BYTES}, "the limit is 700,000")],
)
@run_on_core(core_ids=("east",))
async def test_state_that_cannot_be_stored_or_read_is_not_committed(core, changes, message):
    replica = core.services["east"].replica
    base = await replica.read_snapshot()
    with pytest.raises(InputError, match=message):
        await replica.commit_state(base, msgspec.structs.replace(base.state, **changes))
    assert (await replica.read_snapshot()).record == base.record
