"""Plants admissions on both sides of a jump of generation numbers into the audit's record."""

import importlib
import sys
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

AUDIT_DIRECTORY = Path(__file__).parents[3] / "tools" / "audit"
FIRST = 2_000_000


@pytest.fixture
def check_deltas(monkeypatch):
    """The audit's scripts import each other as top-level modules."""
    monkeypatch.syspath_prepend(AUDIT_DIRECTORY)
    yield importlib.import_module("check_deltas")
    for path in AUDIT_DIRECTORY.glob("*.py"):
        sys.modules.pop(path.stem, None)


def build_history(base, head, parent):
    """A hub learns generations 1 to 6, and FIRST to `head` after `parent`. Then it admits a delta on `base`."""
    later = range(FIRST, head + 1)
    learned = [number for number in (*range(1, 7), *later) if number <= head]
    history = sys.modules["history"].History.__new__(sys.modules["history"].History)
    chain = [*range(1, parent + 1), *later]
    parents = {number: number - 1 for number in range(1, 7)} | dict(zip(chain[1:], chain, strict=False))
    history.generations = {
        number: SimpleNamespace(
            number=number, sha256=number, parent_sha256=parent_number, receipt={"entries": []}, group_start=0
        )
        for number, parent_number in parents.items()
    }
    history.deltas = {"id": msgspec.msgpack.encode({"content": {"base_generation": base}})}
    history.events = defaultdict(list)
    history.events["head_learned"] = [{"node": "m0", "generation": number, "time_s": 0} for number in learned]
    for name in ("delta_admitted", "delta_acknowledged"):
        history.events[name] = [{"node": "m0", "delta_id": "id", "time_s": 1}]
    return history


@pytest.mark.parametrize(
    ("base", "head", "parent", "is_stale"),
    [
        (3, 6, 6, False),
        (2, 6, 6, True),
        (4, FIRST, 6, False),
        (3, FIRST, 6, True),
        (6, FIRST + 2, 6, False),
        (6, FIRST + 3, 6, True),
        (FIRST, FIRST + 3, 6, False),
        (FIRST, FIRST + 4, 6, True),
        pytest.param(3, FIRST, 3, True, id="lost_generations_count"),
        pytest.param(6, FIRST, 3, True, id="lost_base"),
    ],
)
def test_audit_counts_generations_on_both_sides_of_a_jump(check_deltas, base, head, parent, is_stale):
    assert len(list(check_deltas.check_staleness(build_history(base, head, parent)))) == is_stale


@pytest.mark.parametrize(
    ("lineages", "kind", "served_number", "is_stale"),
    [
        ((1, 2), "learned", 6, False),
        pytest.param((1, 1), "learned", 6, True, id="one_lineage"),
        pytest.param((1, 2), "learned", 5, True, id="served_fold"),
        pytest.param((1, 2), "import", 6, True, id="imports"),
    ],
)
def test_audit_verifies_the_group_that_a_manifest_claims(check_deltas, lineages, kind, served_number, is_stale):
    history = build_history(2, 6, 6)
    for number, lineage in enumerate(lineages, 4):
        vars(history.generations[number]).update(kind=kind, lineage=lineage, group_start=4 * (number > 4))
    history.events["generation_activated"] = [{"node": "t0", "generation": served_number, "time_s": 0}]
    assert len(list(check_deltas.check_staleness(history))) == is_stale
