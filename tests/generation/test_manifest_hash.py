import msgspec
from msgspec.structs import replace

from cellcascade.generation.chain import is_parent
from cellcascade.generation.manifest import Signed
from cellcascade.generation.signing import compute_manifest_hash
from tests.cascade import create_manifest, create_pair


def test_a_parent_that_another_release_encoded_links_across_a_jump():
    parent = create_manifest(1, create_pair(1))
    signed = Signed(msgspec.msgpack.encode([*msgspec.structs.astuple(parent), "a later field"]), b"")
    child = replace(parent, number=100, parent_hash=compute_manifest_hash(signed))
    assert is_parent(1, signed, child)
    assert not is_parent(1, Signed(msgspec.msgpack.encode(parent), b""), child)
