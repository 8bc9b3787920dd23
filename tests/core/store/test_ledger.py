import msgspec
import pytest

from cellcascade.core.store.ledger import Ledger, decode_ledger
from cellcascade.delta.messages import REPORT_INVENTORY, Inventory
from cellcascade.delta.records import DeltaId, ReceiptEntry
from cellcascade.link.rpc import RetryLaterError
from tests.core.support import build_batch, build_delta
from tests.core.virtual_core import run_on_core


def build_entry(boot_index, sequence, hub_id="hub"):
    return ReceiptEntry(DeltaId("t0", f"{boot_index:016x}", sequence), "0" * 64, hub_id, (), 1, 1.0)


def test_size_does_not_grow_with_restarts_or_outages():
    ledger, sizes = Ledger(), []
    for number in range(1, 5000):
        entries = [build_entry(number // 7 + 1, number % 7), build_entry(0, number + number // 5)]
        ledger = ledger.add_generation(number, entries, {"hub": max(0, number - 20)}, ["hub"])
        sizes.append(len(msgspec.msgpack.encode(ledger)))
    assert max(sizes[4000:]) == max(sizes[:1000]) < 300


def test_ledger_does_not_list_the_deltas_of_a_branch_below_its_horizon():
    branch = Ledger().add_generation(2, [build_entry(0, 0)], {}, ["hub"])
    other = Ledger().add_generation(20, [build_entry(1, 0)], {"hub": 16}, ["hub"])
    assert not other.lists_all_deltas(branch)
    assert branch.add_generation(3, [build_entry(0, 1)], {}, ["hub"]).lists_all_deltas(branch)


def test_ids_of_version_1_expire_only_after_every_hub_has_passed_them():
    old_id = build_entry(0, 2).id
    ledger = decode_ledger(msgspec.msgpack.encode([{f"t0.{0:016x}": [[0, 3]]}]), 5)
    for number, hub_id in enumerate("aabb", 10):
        assert old_id in ledger
        ledger = ledger.add_generation(number, [build_entry(1, number, "a")], {hub_id: 6}, "ab")
        ledger = decode_ledger(msgspec.msgpack.encode(ledger), number)
    assert old_id not in ledger


@run_on_core()
async def test_forgotten_delta_from_a_restored_hub_is_not_folded_again(core):
    for sequence in range(2):
        await core.fold_deltas(build_delta(sequence))
    await core.nodes["m0"].call_method(await core.get_leader_id(), REPORT_INVENTORY, Inventory(horizon=3))
    await core.fold_deltas(build_delta(5))
    assert build_delta(0).id in core.get_snapshot().ledger  # Its range ends in generation 3.
    await core.nodes["m0"].call_method(await core.get_leader_id(), REPORT_INVENTORY, Inventory(horizon=4))
    await core.submit_batch(build_batch(build_delta(6)), horizon=4)
    await core.wait_for_head(5)

    assert build_delta(0).id not in core.get_snapshot().ledger
    with pytest.raises(RetryLaterError, match="has forgotten"):
        await core.submit_batch(build_batch(build_delta(0)))
