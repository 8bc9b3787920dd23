import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from cellcascade.errors import InputError
from cellcascade.generation.chain import ManifestChain
from cellcascade.generation.manifest import Release, Signed
from cellcascade.generation.signing import decode_signed, sign_record, verify_record
from tests.generation.sync_cluster import KEYRING, ScriptedCore


@pytest.fixture(scope="module")
def core_chain():
    """Generation 4 restores generation 1."""
    core = ScriptedCore()
    core.publish_import()
    core.publish_learned()
    core.publish_learned()
    core.roll_back(1)
    return core.chain


def test_accepts_manifests_in_any_order_and_repeatedly(core_chain):
    chain = ManifestChain(KEYRING)
    for number in (4, 1, 3, 2, 3):
        assert chain.add_manifest(core_chain.signed_manifests[number]).number == number


@pytest.mark.parametrize("held_number", [1, 2, 3])
def test_rejects_a_signed_fork(core_chain, held_number):
    fork = msgspec.structs.replace(core_chain.manifests[2], parent_hash="0" * 64)
    chain = ManifestChain(KEYRING)
    chain.add_manifest(core_chain.signed_manifests[held_number])
    with pytest.raises(InputError, match=r"hash of generation 2 is \w+; expected \w+"):
        chain.add_manifest(sign_record(fork, KEYRING))
    assert list(chain.manifests) == [held_number]


def test_rejects_a_modified_body(core_chain):
    signed = core_chain.signed_manifests[1]
    with pytest.raises(InputError, match="signature"):
        ManifestChain(KEYRING).add_manifest(Signed(signed.body[:-1] + b"\x7f", signed.signature))


def test_a_manifest_signature_is_invalid_for_a_release(core_chain):
    with pytest.raises(InputError, match="signature"):
        verify_record(core_chain.signed_manifests[1], Release, KEYRING)


def test_a_rollback_discards_the_generations_between(core_chain):
    assert [number for number in range(1, 6) if core_chain.build_graph().is_rolled_back(number)] == [2, 3]


@given(st.binary() | st.builds(Signed, st.binary(), st.binary()).map(msgspec.msgpack.encode))
def test_arbitrary_bytes_raise_input_error(data):
    with pytest.raises(InputError):
        ManifestChain(KEYRING).add_manifest(decode_signed(data))
