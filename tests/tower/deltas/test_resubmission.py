"""A hub loses all its disks. Production towers, hubs and core nodes run in virtual time."""

import asyncio
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from cellcascade.config.deltas import DeltaSettings
from cellcascade.core.recovery.inventory_service import InventoryService
from cellcascade.delta.records import parse_delta_id
from cellcascade.delta.upload import RESUBMIT_DELTA, Acknowledgement, DeltaHeader
from cellcascade.hub.deltas.submitter import DeltaSubmitter
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.lab.simulation.signer import SimulatedSigner
from cellcascade.link.rpc import RejectedError
from cellcascade.link.upload import UploadChunk
from cellcascade.storage.blob_ref import compute_blob_ref
from cellcascade.telemetry.reporting import TowerTelemetry
from cellcascade.tower.deltas.sender import DeltaSender
from tests.core.recovery.support import commit_unconfirmed, disconnect_machines, restore_disks
from tests.core.support import CORE_IDS, MACHINE_IDS, build_delta, build_pair, wait_until
from tests.core.virtual_core import PERIOD_S, run_on_core

run_on_two_hubs = run_on_core(run_simulated_hub, hub_ids=("hub", "other"))


async def run_tower(node):
    node.sender = DeltaSender(node.context, node, lambda: False)
    await asyncio.gather(node.sender.run(), TowerTelemetry(node.context, node).run(), report_generation(node))


async def report_generation(node):
    """Stand in for the tower's activations."""
    machines = [node.network.nodes[key] for key in node.context.fleet.machines_by_id]
    while True:
        node.context.metrics["generation"] = max(machine.context.metrics["generation"] for machine in machines)
        await asyncio.sleep(1)


def set_fleet(core, **changes):
    core.network.fleet = replace(core.network.fleet, **changes)
    for node in core.nodes.values():
        node.reload_fleet()


def move_tower(core):
    tower, *others = core.network.fleet.towers
    set_fleet(core, towers=(replace(tower, hub="other", rehome_count=1), *others))


def set_uplink(core, is_connected):
    for pair in ((machine_id, core_id) for machine_id in MACHINE_IDS for core_id in CORE_IDS):
        core.network.blocked_pairs[pair] = not is_connected


async def seal_delta(core, tower_id, seed=0):
    """Return the ID of an acknowledged delta on the head."""
    if tower_id not in core.nodes:
        core.network.add_node(tower_id, run_tower)
    await asyncio.sleep(3)
    content = replace(build_delta(seed).content, base_generation=core.get_snapshot().state.release.head)
    count = len(core.list_events("delta_acknowledged"))
    await core.nodes[tower_id].sender.seal_delta(content)
    await wait_until(lambda: len(core.list_events("delta_acknowledged")) > count)
    return parse_delta_id(core.list_events("delta_acknowledged")[-1]["delta_id"])


async def advance_head(core, count):
    """Fold deltas of a tower at the other hub."""
    towers = core.network.fleet.towers
    set_fleet(core, towers=(*towers[:-1], replace(towers[-1], hub="other")))
    for index in range(count):
        delta_id = await seal_delta(core, towers[-1].id, index + 1)
        await wait_until(lambda key=delta_id: key in core.get_snapshot().ledger, timeout_s=10 * PERIOD_S)


def destroy_hub(core):
    for machine_id in MACHINE_IDS:
        core.nodes[machine_id].decommission()


def rebuild_hub(core):
    for machine_id in MACHINE_IDS:
        core.nodes[machine_id].install_replacement()


def restore_hub(core, disks):
    for machine_id, files in disks.items():
        core.nodes[machine_id].power_off()
        core.nodes[machine_id].disk.restore_files(files)
        core.nodes[machine_id].watermark.restore_files({})
        core.nodes[machine_id].restart()


def count_folds(core, delta_id):
    archives = [core.nodes[site_id].archive.files for site_id in core.network.fleet.site_ids]
    receipts = {manifest.receipt.sha256 for manifest in core.get_snapshot().manifests.values()}
    contents = [max(files.get(f"blobs/{sha256}", b"") for files in archives) for sha256 in receipts]
    return sum(msgspec.msgpack.encode(delta_id) in data for data in contents)


async def wait_for_release(core):
    """Wait until t0 has deleted all its files."""
    await wait_until(lambda: not core.nodes["t0"].disk.files, timeout_s=20 * PERIOD_S)
    await asyncio.sleep(3 * PERIOD_S)
    assert not core.list_events("delta_refused")


@pytest.mark.parametrize("recover_tower", [move_tower, rebuild_hub])
@pytest.mark.parametrize("is_replaced", [False, True])
@run_on_two_hubs
async def test_stale_delta_of_a_destroyed_hub_is_folded_once(core, recover_tower, is_replaced):
    delta_id = await seal_delta(core, "t0")
    destroy_hub(core)
    core.nodes["t0"].power_off()
    await advance_head(core, 5)
    if is_replaced:
        await core.client.publish_models(build_pair(7), skip_canary=True, skip_validation=True)
    assert (await core.client.look_up_delta(delta_id)).state == "unknown"

    core.nodes["t0"].restart()
    recover_tower(core)

    await wait_for_release(core)
    assert count_folds(core, delta_id) == 1
    assert (await core.client.look_up_delta(delta_id)).state == "folded"


@run_on_two_hubs
async def test_delta_of_an_import_that_was_replaced_before_any_fold_is_folded(core):
    delta_id = await seal_delta(core, "t0")
    destroy_hub(core)
    for seed in (7, 8):
        await core.client.publish_models(build_pair(seed), skip_canary=True, skip_validation=True)
    await asyncio.sleep(PERIOD_S)
    rebuild_hub(core)
    await wait_for_release(core)
    assert count_folds(core, delta_id) == 1


@run_on_two_hubs
async def test_former_hub_and_restored_tower_cause_no_second_fold_after_the_new_hub_has_forgotten_the_delta(core):
    set_fleet(core, deltas=DeltaSettings(verdict_retention_generations=4))
    core.network.add_node("t1", run_tower)  # A new hub raises its horizon once each of its towers has reported.
    delta_id = await seal_delta(core, "t0")
    set_uplink(core, is_connected=False)
    old_files = dict(core.nodes["t0"].disk.files)
    await advance_head(core, 7)
    assert core.get_snapshot().ledger.get_horizon("other") > 1
    move_tower(core)
    await wait_for_release(core)

    for is_former_hub_connected in (False, True):
        set_uplink(core, is_former_hub_connected)
        await advance_head(core, 8)
        assert (delta_id in core.get_snapshot().ledger) != is_former_hub_connected
        core.nodes["t0"].power_off()
        core.nodes["t0"].disk.restore_files(old_files)
        core.nodes["t0"].restart()
        await wait_for_release(core)
        assert count_folds(core, delta_id) == 1


@pytest.mark.parametrize("has_restart", [False, True])
@run_on_two_hubs
async def test_hub_that_is_rebuilt_after_the_retention_period_waits_for_the_deltas_of_its_towers(core, has_restart):
    set_fleet(core, deltas=DeltaSettings(verdict_retention_generations=4))
    delta_id = await seal_delta(core, "t0")
    destroy_hub(core)
    core.nodes["t0"].power_off()
    await advance_head(core, 7)
    rebuild_hub(core)
    if has_restart:
        await seal_delta(core, "t1")
        core.nodes["m0"].power_off()
        core.nodes["m0"].restart()
    await advance_head(core, 2)
    core.nodes["t0"].restart()
    await wait_for_release(core)
    assert count_folds(core, delta_id) == 1


@pytest.mark.parametrize("is_moved", [False, True])
@pytest.mark.parametrize("has_old_disks", [False, True])
@run_on_two_hubs
async def test_delta_of_a_tower_that_returns_after_the_retention_period_of_its_rebuilt_hub_is_folded(
    core, has_old_disks, is_moved
):
    set_fleet(core, deltas=DeltaSettings(verdict_retention_generations=4))
    for tower_id in ("t0", "t1"):
        core.network.add_node(tower_id, run_tower)
    await advance_head(core, 6)
    assert core.get_snapshot().ledger.get_horizon("hub")
    disks = {key: dict(core.nodes[key].disk.files) if has_old_disks else {} for key in MACHINE_IDS}
    delta_id = await seal_delta(core, "t0")
    core.nodes["t0"].power_off()
    restore_hub(core, disks)
    if is_moved:
        move_tower(core)
    await advance_head(core, 7)
    assert "towers such as t0 report" in core.nodes["m0"].context.conditions["horizon_held"]

    core.nodes["t0"].restart()

    await wait_for_release(core)
    assert count_folds(core, delta_id) == 1
    await advance_head(core, 7)
    assert delta_id not in core.get_snapshot().ledger and "horizon_held" not in core.nodes["m0"].context.conditions


@run_on_two_hubs
async def test_machine_with_an_unreadable_verdict_table_does_not_end_the_wait_for_a_tower(core):
    set_fleet(core, deltas=DeltaSettings(verdict_retention_generations=4))
    await advance_head(core, 1)
    core.nodes["m0"].disk.unreadable_names.add("verdicts")
    core.nodes["m0"].restart()
    await advance_head(core, 7)
    assert core.list_events("verdicts_unreadable") and core.get_snapshot().ledger.get_horizon("hub") == 0


@run_on_two_hubs
async def test_absent_tower_does_not_hold_the_horizon_of_a_hub_that_loses_one_disk_at_a_time(core):
    set_fleet(core, deltas=DeltaSettings(verdict_retention_generations=4))
    for tower_id in ("t0", "t1"):
        core.network.add_node(tower_id, run_tower)
    await advance_head(core, 3)
    core.nodes["t0"].power_off()
    for machine_id in MACHINE_IDS:
        restore_hub(core, {machine_id: {}})
        await asyncio.sleep(PERIOD_S)
    await advance_head(core, 8)
    assert core.get_snapshot().ledger.get_horizon("hub") > 4


@pytest.mark.parametrize("is_tower_stopped", [False, True])
@run_on_two_hubs
async def test_acknowledgement_is_renewed_during_a_rotation_of_keys(core, monkeypatch, is_tower_stopped):
    await core.client.set_paused(True)
    delta_id = await seal_delta(core, "t0")
    if is_tower_stopped:
        core.nodes["t0"].power_off()

    sign_message = SimulatedSigner.sign_message  # From here on, no machine accepts an earlier signature.
    monkeypatch.setattr(SimulatedSigner, "sign_message", lambda self, message: sign_message(self, b"new" + message))
    set_fleet(core, retired_authorities=frozenset(["old"]))
    if is_tower_stopped:
        core.nodes["t0"].restart()
    await asyncio.sleep(2)

    destroy_hub(core)
    core.nodes["t0"].restart()
    rebuild_hub(core)
    await wait_until(lambda: core.list_events("delta_readmitted"))
    await core.client.set_paused(False)
    await wait_for_release(core)
    assert count_folds(core, delta_id) == 1


@pytest.mark.parametrize("has_read_errors", [False, True])
@run_on_two_hubs
async def test_acknowledged_deltas_do_not_count_toward_the_outbox_capacity(core, has_read_errors):
    set_fleet(core, deltas=DeltaSettings(outbox_capacity=1))
    await core.client.set_paused(True)
    delta_ids = [await seal_delta(core, "t0", seed) for seed in range(3)]
    destroy_hub(core)
    core.nodes["t0"].disk.is_unreadable = has_read_errors
    core.nodes["t0"].restart()
    await asyncio.sleep(1)
    core.nodes["t0"].disk.is_unreadable = False
    rebuild_hub(core)
    await asyncio.sleep(3 * PERIOD_S)
    assert (core.nodes["t0"].context.metrics["outbox_deltas"], len(core.list_events("delta_released"))) == (0, 0)
    assert core.nodes["t0"].context.metrics["retained_deltas"] == 3
    await core.client.set_paused(False)
    await wait_for_release(core)
    assert [count_folds(core, delta_id) for delta_id in delta_ids] == [1] * 3


@run_on_two_hubs
async def test_rebuilt_hub_does_not_refuse_a_folded_delta_whose_acknowledgement_was_lost(core):
    delta_id = await seal_delta(core, "t0")
    tower = core.nodes["t0"]
    tower.power_off()
    tower.disk.delete_file(f"acknowledgements/{delta_id}")
    await advance_head(core, 5)
    destroy_hub(core)
    rebuild_hub(core)
    tower.restart()
    await wait_for_release(core)
    assert [event["reason"] for event in core.list_events("delta_discarded")] == ["expired"]
    assert count_folds(core, delta_id) == 1


@run_on_two_hubs
async def test_rebuilt_hub_does_not_refuse_a_forgotten_delta_before_it_has_learned_its_horizon(core, monkeypatch):
    set_fleet(core, deltas=DeltaSettings(verdict_retention_generations=4))
    core.network.add_node("t1", run_tower)
    delta_id = await seal_delta(core, "t0")
    tower = core.nodes["t0"]
    old_files = {name: data for name, data in tower.disk.files.items() if name != f"acknowledgements/{delta_id}"}
    await advance_head(core, 8)
    assert delta_id not in core.get_snapshot().ledger and count_folds(core, delta_id) == 1
    tower.power_off()
    tower.disk.restore_files(old_files)
    monkeypatch.setattr(DeltaSubmitter, "_report_inventory", mock.AsyncMock())
    destroy_hub(core)
    rebuild_hub(core)

    tower.restart()

    await wait_for_release(core)
    assert [event["reason"] for event in core.list_events("delta_discarded")] == ["expired"]


async def offer_to_rebuilt_hub_without_acknowledgement(core, has_moved):
    delta_id = await seal_delta(core, "t0")
    tower, home_settings = core.nodes["t0"], core.network.fleet.towers[0]
    destroy_hub(core)
    tower.power_off()
    await advance_head(core, 5)
    other_ids = sorted(core.network.fleet.machines_by_id.keys() - {*MACHINE_IDS})
    if has_moved:
        move_tower(core)
        await core.client.set_paused(True)
        tower.restart()
        await wait_until(lambda: sum(item["delta_id"] == str(delta_id) for item in core.list_events("delta_saved")) > 1)
        tower.power_off()
        for machine_id in other_ids:
            core.nodes[machine_id].power_off()
        set_fleet(core, towers=(replace(home_settings, rehome_count=2), *core.network.fleet.towers[1:]))
    tower.disk.delete_file(f"acknowledgements/{delta_id}")
    rebuild_hub(core)

    tower.restart()

    await wait_until(lambda: not tower.disk.files, timeout_s=20 * PERIOD_S)
    for machine_id in other_ids:
        core.nodes[machine_id].restart()
    await core.client.set_paused(False)
    await asyncio.sleep(5 * PERIOD_S)
    return delta_id


@pytest.mark.parametrize("has_moved", [False, True])
@run_on_two_hubs
async def test_rebuilt_hub_refuses_no_delta_that_it_may_have_acknowledged(core, has_moved):
    delta_id = await offer_to_rebuilt_hub_without_acknowledgement(core, has_moved)
    reasons = [[event["reason"] for event in core.list_events(name)] for name in ("delta_refused", "delta_discarded")]
    assert (count_folds(core, delta_id), reasons) == (int(has_moved), [[], ["expired"]])


@run_on_two_hubs
async def test_rebuilt_hub_readmits_a_stale_delta_that_the_core_knows_as_saved(core):
    delta_id = await seal_delta(core, "t0")
    with mock.patch.object(DeltaSubmitter, "_is_batch_due", return_value=False):
        await asyncio.sleep(15)
    assert (await core.client.look_up_delta(delta_id)).state == "saved"
    destroy_hub(core)
    (tower := core.nodes["t0"]).power_off()
    tower.disk.delete_file(f"acknowledgements/{delta_id}")
    await advance_head(core, 5)
    rebuild_hub(core)

    tower.restart()

    await wait_until(lambda: not tower.disk.files, timeout_s=20 * PERIOD_S)
    assert (count_folds(core, delta_id), core.list_events("delta_discarded")) == (1, [])


@pytest.mark.xfail(strict=True, reason="without any record of its acknowledgement, it equals a delta that is stale")
@run_on_two_hubs
async def test_delta_is_folded_after_its_hub_and_its_tower_have_lost_the_acknowledgement(core):
    assert count_folds(core, await offer_to_rebuilt_hub_without_acknowledgement(core, has_moved=False)) == 1


@run_on_two_hubs
async def test_rebuilt_hub_refuses_no_delta_while_the_core_reads_its_folds_back(core, monkeypatch):
    delta_id = await seal_delta(core, "t0")
    tower = core.nodes["t0"]
    tower.power_off()
    tower.disk.delete_file(f"acknowledgements/{delta_id}")
    await wait_until(lambda: core.list_events("fold_finalized"))
    await core.client.roll_back(1)
    destroy_hub(core)
    rebuild_hub(core)
    await asyncio.sleep(PERIOD_S)
    monkeypatch.setattr(InventoryService, "_adopt_generation", mock.AsyncMock())
    restore_disks(core)
    await core.get_leader_id()

    tower.restart()

    await asyncio.sleep(2 * PERIOD_S)
    assert delta_id not in core.get_snapshot().ledger and not core.list_events("delta_refused")
    monkeypatch.undo()
    await wait_for_release(core)
    assert [event["reason"] for event in core.list_events("delta_discarded")] == ["expired"]


@pytest.mark.parametrize("command", ["publish", "rollback"])
@run_on_core(run_simulated_hub, hub_ids=("hub", "other", "third"))
async def test_delta_on_a_new_lineage_is_acknowledged_only_once_it_survives_its_hub_and_the_core(core, command):
    tower = core.network.add_node("t0", run_tower)
    await core.client.publish_models(build_pair(1), skip_validation=True, skip_canary=True)
    disconnect_machines(core, sorted(core.network.fleet.machines_by_id.keys() - {*MACHINE_IDS}))
    is_import = command == "publish"
    await commit_unconfirmed(
        core.client.publish_models(build_pair(2), skip_validation=True, skip_canary=True)
        if is_import
        else core.client.roll_back(1)
    )
    await tower.sender.seal_delta(build_delta(0, lineage=3).content)
    await asyncio.sleep(PERIOD_S)
    assert not core.list_events("delta_acknowledged")
    assert "fewer than half of the hubs" in core.list_events("delta_upload_failed")[-1]["error"]
    disconnect_machines(core, [])
    await wait_until(lambda: core.list_events("delta_acknowledged"))
    delta_id = parse_delta_id(core.list_events("delta_acknowledged")[0]["delta_id"])

    destroy_hub(core)
    restore_disks(core)
    rebuild_hub(core)

    await wait_for_release(core)
    assert count_folds(core, delta_id) == 1


@pytest.mark.parametrize("is_core_lost", [False, True])
@run_on_core(run_simulated_hub, hub_ids=("hub", "other", "third"), retained_branches=1, retained_generations=2)
async def test_delta_of_a_lineage_that_only_other_hubs_keep_is_folded(core, is_core_lost):
    delta_id = await seal_delta(core, "t0")
    core.nodes["t0"].power_off()
    destroy_hub(core)
    if is_core_lost:  # The newest generation of the lineage is then the recovery's rollback.
        restore_disks(core)
    for seed in (1, 2, 3):
        await core.client.publish_models(build_pair(seed), skip_validation=True, skip_canary=True)
    rebuild_hub(core)
    core.nodes["t0"].restart()
    await wait_for_release(core)
    assert count_folds(core, delta_id) == 1


async def replace_lineages(core, count):
    for seed in range(1, count + 1):
        await core.client.publish_models(build_pair(seed), skip_validation=True, skip_canary=True)


async def replace_hub(core):
    count = len(core.list_events("generations_stored"))
    destroy_hub(core)
    rebuild_hub(core)
    await wait_until(lambda: len(core.list_events("generations_stored")) == count + len(MACHINE_IDS))


@pytest.mark.parametrize("is_core_lost", [False, True])
@pytest.mark.parametrize("first_change", ["import", "import of the same tower model", "rollback"])
@run_on_core(run_simulated_hub, retained_generations=2)
async def test_delta_is_folded_after_many_lineages_without_an_archive(core, first_change, is_core_lost):
    core.network.has_core_archive = False
    for core_id in CORE_IDS:
        core.nodes[core_id].restart()
    await core.get_leader_id()
    if first_change != "import":  # The next lineage's first fold then contains this lineage's only tip.
        await core.fold_deltas(build_delta(1, tower_id="t1"))
    delta_id = await seal_delta(core, "t0")
    core.nodes["t0"].power_off()
    await replace_hub(core)
    if first_change == "rollback":
        await replace_lineages(core, 1)
        lineage = await core.client.roll_back(2)
    elif first_change != "import":
        pair = await core.client.fetch_pair(core.get_snapshot().released)
        lineage = await core.client.publish_models(pair, skip_validation=True, skip_canary=True)
    if first_change != "import":
        await core.fold_deltas(build_delta(2, lineage=lineage, tower_id="t1"))
    await replace_lineages(core, 12)
    await replace_hub(core)
    if is_core_lost:
        restore_disks(core)
        await wait_until(lambda: core.list_events("read_back_finished"))
        await replace_hub(core)

    core.nodes["t0"].restart()

    await wait_for_release(core)
    report = await core.client.look_up_delta(delta_id)
    assert (report.state, core.get_snapshot().manifests[report.generation].lineage) == ("folded", 1)


@pytest.mark.parametrize("gap", [None, "first generation", "leading site"])
@run_on_core(run_simulated_hub, retained_branches=1, retained_generations=2)
async def test_delta_of_an_archived_lineage_is_folded(core, gap):
    await core.fold_deltas(build_delta(1, tower_id="t1"))
    delta_id = await seal_delta(core, "t0")
    core.nodes["t0"].power_off()
    await replace_hub(core)
    await replace_lineages(core, 5)
    assert 1 not in core.get_snapshot().find_lineage_heads()
    await replace_hub(core)  # Its workers still had the lineage.
    if gap == "leading site":
        core.nodes[leader_id := await core.get_leader_id()].archive.restore_files({})
        core.nodes[leader_id].restart()  # It archives the retained generations again.
        assert await core.get_leader_id() == leader_id
    for archive in (core.nodes[core_id].archive for core_id in CORE_IDS if gap == "first generation"):
        archive.restore_files({key: data for key, data in archive.files.items() if not key.startswith("manifests/1.")})

    core.nodes["t0"].restart()

    await wait_for_release(core)
    assert count_folds(core, delta_id) == 1 and not core.list_events("blobs_lost")


@run_on_two_hubs
async def test_delta_counts_as_acknowledged_once_the_tower_has_stored_the_acknowledgement(core):
    await core.client.set_paused(True)
    tower = core.network.add_node("t0", run_tower)
    await asyncio.sleep(3)
    await tower.sender.seal_delta(build_delta(0).content)
    tower.disk.is_full = True
    await asyncio.sleep(PERIOD_S)
    assert core.list_events("delta_saved") and not core.list_events("delta_acknowledged")

    tower.disk.is_full = False

    await asyncio.sleep(PERIOD_S)
    assert len(core.list_events("delta_acknowledged")) == len(tower.disk.list_files("acknowledgements")) == 1


@run_on_core(run_simulated_hub, retained_branches=1, retained_generations=2)
async def test_restored_tower_stops_offering_a_folded_delta_of_an_archived_lineage_to_a_rebuilt_hub(core):
    await seal_delta(core, "t0")
    tower = core.nodes["t0"]
    tower.power_off()
    for seed in range(1, 6):
        await asyncio.sleep(2 * PERIOD_S)
        lineage = await core.client.publish_models(build_pair(seed), skip_validation=True, skip_canary=True)
        await core.fold_deltas(build_delta(seed, lineage=lineage, tower_id="t1"))
    destroy_hub(core)
    rebuild_hub(core)

    tower.restart()

    await asyncio.sleep(5 * PERIOD_S)
    assert not tower.disk.list_files("outbox"), core.list_events("delta_upload_failed")[-1]["error"]


@pytest.mark.parametrize("is_tower_removed", [False, True])
@run_on_core(run_simulated_hub, hub_ids=("hub", "other"), generation_period_s=900)
async def test_delta_is_reported_as_lost_only_once_the_hub_and_the_tower_are_known_to_lack_it(core, is_tower_removed):
    delta_id = await seal_delta(core, "t0")

    async def get_state_after(delay_s):
        await asyncio.sleep(delay_s)
        return (await core.client.look_up_delta(delta_id)).state

    assert await get_state_after(30) == "saved"
    destroy_hub(core)
    assert await get_state_after(30) == "unknown"
    core.nodes["t0"].decommission()
    rebuild_hub(core)
    assert await get_state_after(60) == "unknown"
    if is_tower_removed:
        set_fleet(core, towers=core.network.fleet.towers[1:])
    else:
        core.nodes["t0"].install_replacement()
    assert await get_state_after(10) == "lost"


@run_on_two_hubs
async def test_acknowledgement_of_another_delta_exempts_nothing(core):
    await seal_delta(core, "t0")
    tower = core.nodes["t0"]
    acknowledgement = tower.sender._outbox.entries[0].header.acknowledgement
    data = msgspec.msgpack.encode(delta := build_delta(1))
    for forged in (acknowledgement, Acknowledgement("hub", 1, b"")):
        header = DeltaHeader(delta.id, 1, compute_blob_ref(data), acknowledgement=forged)
        with pytest.raises(RejectedError, match="the signature is not"):
            await tower.call_method("m0", RESUBMIT_DELTA, UploadChunk(header, 0, data))
