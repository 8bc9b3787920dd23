"""The first generation of a fleet has no parent, and is number 1 or in a later block of numbers."""

import msgspec
import pytest
from msgspec.structs import replace

from cellcascade.generation.epochs import BLOCK_SIZE
from cellcascade.generation.manifest import Signed
from cellcascade.generation.signing import compute_manifest_hash
from cellcascade.lab.checker.archive import Archive
from cellcascade.lab.checker.violations import Violations
from tests.lab.checker.synthetic_history import SyntheticHistory


@pytest.fixture(scope="module")
def history():
    return SyntheticHistory()


def check_chain(history, directory, *changes):
    """Return the violations of a chain that has a copy of generation 1 with each of `changes`."""
    files, parent_hash = {name: data for name, data in history.files.items() if name.startswith("blobs/")}, None
    for fields in changes:
        manifest = replace(history.manifests[1], **{"parent_hash": parent_hash, **fields})
        signed = Signed(msgspec.msgpack.encode(manifest), b"")
        files[f"manifests/{manifest.number}"] = msgspec.msgpack.encode(signed)
        parent_hash = compute_manifest_hash(signed)
    for name, data in files.items():
        (directory / name).parent.mkdir(exist_ok=True)
        (directory / name).write_bytes(data)
    Archive([directory], violations := Violations())
    return violations.examples


@pytest.mark.parametrize("number", [1, BLOCK_SIZE + 1, 4_721_759])
def test_first_import_in_any_epoch_is_valid(history, tmp_path, number):
    assert not check_chain(history, tmp_path, {"number": number}, {"number": number + 1})


@pytest.mark.parametrize(
    "changes",
    [
        [{"number": 2}],
        [{"number": BLOCK_SIZE}],
        [{"number": 1, "parent_hash": "0" * 64}],
        [{"number": BLOCK_SIZE + 1, "parent_hash": "0" * 64}],
        [{"number": BLOCK_SIZE + 1, "kind": "learned"}],
        [{"number": 1}, {"number": BLOCK_SIZE + 1, "parent_hash": None}],
        [{"number": BLOCK_SIZE + 1}, {"number": BLOCK_SIZE + 3}],
    ],
)
def test_chain_without_its_start_or_with_a_gap_is_reported(history, tmp_path, changes):
    (message,) = check_chain(history, tmp_path, *changes)["content_hash"]
    assert message.startswith(f"generation {changes[-1]['number']} ")
