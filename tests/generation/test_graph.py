"""The graph of a history in which every kind of generation occurs, with stated links and with inferred ones."""

import itertools

import msgspec
import pytest
from msgspec.structs import replace

from cellcascade.core.store.ledger import Ledger
from cellcascade.generation.graph import GenerationGraph
from cellcascade.generation.manifest import EMPTY_LEDGER, Manifest, ModelRef, Signed
from cellcascade.generation.signing import compute_manifest_hash
from cellcascade.storage.blob_ref import compute_blob_ref

HISTORY = [
    # number, kind, lineage, the generation that it extends or repeats, whether it changes the weights
    (1, "import", 1, None, True),
    (2, "learned", 1, 1, True),
    (3, "learned", 1, 2, False),  # It is rejected.
    (4, "rollback", 1, 2, False),
    (5, "learned", 1, 4, True),
    (6, "import", 6, 5, False),
    (7, "learned", 1, 5, True),  # It is withheld, because the towers serve lineage 6.
    (8, "rollback", 6, 6, False),
    (1000, "learned", 6, 8, True),
    (1001, "rollback", 1001, 2, False),
]
DELTAS = {
    1: set(),
    2: {2},
    3: {2, 3},
    4: {2},
    5: {2, 5},
    6: {2, 5},
    7: {2, 5, 7},
    8: {2, 5},
    1000: {2, 5, 1000},
    1001: {2},
}


def create_ref(content):
    return compute_blob_ref(repr(content).encode())


def build_graph(last_old_number, missing=()):
    """Release 0.4.3 has signed the manifests up to `last_old_number`."""
    manifests, signed, parent_hash, released = {}, {}, None, 0
    for number, kind, lineage, parent_number, is_changed in HISTORY:
        graph = GenerationGraph(manifests, signed)
        parent = graph.manifests.get(parent_number)
        spec = create_ref(number) if is_changed else parent.tower.spec
        manifest = Manifest(
            number=number,
            parent_hash=parent_hash,
            kind=kind,
            lineage=lineage,
            restores=parent_number if kind == "rollback" else None,
            tower=ModelRef(spec, create_ref(-number), parent.tower.spec) if kind == "learned" else ModelRef(spec),
            hub=ModelRef(create_ref("hub")),
            feature_count=1,
            gates=(),
            receipt=create_ref("receipt"),
            ledger=create_ref(sorted(DELTAS[number])) if DELTAS[number] else EMPTY_LEDGER,
            has_exact_ledger=True,
        )
        body = msgspec.msgpack.encode(msgspec.structs.astuple(manifest)[:13])
        if number > last_old_number:
            links = {
                "weights_parent": parent.weights_source if parent else 0,
                "replaces": 5 if number == 7 else released,
            }
            manifest = replace(manifest, height=graph.get_max_height() + 1, **links)
            body = msgspec.msgpack.encode(manifest)
        manifests[number], signed[number] = manifest, Signed(body, b"")
        parent_hash, released = compute_manifest_hash(signed[number]), released if number in (3, 7) else number
    return GenerationGraph({key: item for key, item in manifests.items() if key not in missing}, signed)


def test_the_constant_is_the_encoding_of_an_empty_ledger():
    assert compute_blob_ref(msgspec.msgpack.encode(Ledger())) == EMPTY_LEDGER


@pytest.mark.parametrize("last_old_number", [0, *DELTAS])
def test_answers_do_not_depend_on_the_time_of_the_upgrade(last_old_number):
    graph = build_graph(last_old_number)

    for number, deltas in DELTAS.items():
        expected = {key for key, other in DELTAS.items() if other < deltas or (other == deltas and key < number)}
        assert graph.list_contained(number) == expected
    for (base_index, base), (head_index, head) in itertools.combinations(enumerate(DELTAS), 2):
        assert graph.count_commits(base, head) == head_index - base_index
    assert graph.trace_served_history(1000) == ({1000, 8, 6, 5, 4, 2, 1, 0}, {1000, 6, 2}, 0)
    assert graph.list_folds_since(graph.manifests[4], 1000) == [1000, 5]
    assert graph.list_folds_since(graph.manifests[3], 1000) is None
    assert [number for number in DELTAS if not graph.is_rolled_back(number)] == [1, 2, 1001]


@pytest.mark.parametrize("last_old_number", [0, 5, 1001])
def test_no_gap_makes_a_generation_contain_a_delta_that_it_lacks(last_old_number):
    for missing in itertools.chain(*(itertools.combinations(DELTAS, count) for count in (1, 2, 3))):
        graph = build_graph(last_old_number, missing)
        for number in graph.manifests:
            assert all(DELTAS[key] <= DELTAS[number] for key in graph.list_contained(number)), (missing, number)


def test_stated_heights_count_the_commits_whose_manifests_are_missing():
    assert build_graph(0, missing=(6, 7, 8, 1000)).count_commits(5, 1001) == 5
