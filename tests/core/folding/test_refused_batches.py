import pytest

from cellcascade.core.folding.refused_batches import MIN_REFUSAL_COUNT
from cellcascade.delta.merge import BatchSum
from cellcascade.errors import InputError
from cellcascade.link.rpc import CallError, RetryLaterError
from tests.core.support import build_batch, build_delta
from tests.core.virtual_core import run_on_core


@pytest.mark.parametrize(("error_type", "is_reported"), [(InputError, True), (RetryLaterError, False)])
@run_on_core()
async def test_repeated_refusals_are_a_condition_until_a_batch_is_accepted(core, monkeypatch, error_type, is_reported):
    def refuse_batch(*_):
        raise error_type("the sum is unreadable")

    conditions = core.nodes[await core.get_leader_id()].context.conditions
    with monkeypatch.context() as patch:
        patch.setattr(BatchSum, "add_batch", refuse_batch)
        for _ in range(MIN_REFUSAL_COUNT):
            assert "batches_refused" not in conditions
            with pytest.raises(CallError):
                await core.submit_batch(build_batch(build_delta(0)))
    assert ("is folded: the sum is unreadable" in conditions.get("batches_refused", "")) == is_reported

    await core.fold_deltas(build_delta(0))

    assert "batches_refused" not in conditions
