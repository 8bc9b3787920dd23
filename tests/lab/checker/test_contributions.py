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
