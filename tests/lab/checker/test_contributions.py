import pytest
from msgspec.structs import replace

from cellcascade.delta.records import Receipt
from tests.lab.checker.synthetic_history import SyntheticHistory


@pytest.mark.parametrize(
    "build_receipt",
    [
        pytest.param(lambda entries: Receipt(entries, step=0.0), id="zero step"),
        pytest.param(lambda entries: Receipt([replace(entry, clip_norm=1e-12) for entry in entries]), id="clipped"),
    ],
)
def test_fold_that_reduces_the_updates_to_zero_violates_exactly_once(build_receipt, tmp_path):
    assert SyntheticHistory(build_receipt=build_receipt).check(tmp_path).violations["exactly_once"] > 0


def test_delta_that_is_listed_without_its_update_is_not_folded(tmp_path):
    history = SyntheticHistory(
        lambda number, deltas: [], lambda number, deltas: deltas[-1:], lambda entries: Receipt(lost=entries)
    )
    report = history.check(tmp_path)
    assert report.deltas_folded == 0 < report.deltas_acknowledged == report.violations["exactly_once"]


@pytest.mark.parametrize(
    ("adopted", "expected"),
    [
        pytest.param([], 0, id="the first fold is lost"),
        pytest.param([5], 1, id="the first fold returns"),
        pytest.param([6], 1, id="it returns with the only copy of another delta"),
    ],
)
def test_delta_in_two_restorable_generations_violates_exactly_once(adopted, expected, tmp_path):
    history = SyntheticHistory()
    history.add_copy(2_000_000, source=5, parent=4, time_s=13, is_rollback=False)
    for number in adopted:
        history.add_event(14, "core", "generation_adopted", generation=number)
    history.events.remove(history.find_events("delta_acknowledged")[-1])  # Only generation 6 has this delta.
    assert history.check(tmp_path).violations["exactly_once"] == expected
