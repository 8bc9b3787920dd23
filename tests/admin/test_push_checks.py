"""What a push refuses, and how an old deployment directory is brought up to date."""

import asyncio
import contextlib
import shutil
import time
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from cellcascade.admin.authority import KeyKind
from cellcascade.admin.core_client import CoreClient
from cellcascade.admin.deployment import open_deployment
from cellcascade.admin.push import Push
from cellcascade.cli.deployment import fleet_app
from cellcascade.cli.push import run_push
from cellcascade.config.distribution import DistributionSettings
from cellcascade.config.fleet import load_fleet
from cellcascade.config.telemetry import TelemetrySettings
from cellcascade.errors import InputError
from cellcascade.generation.rollout import Rollout, Wave, build_tower_set
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.link.identity.credentials import format_group_serial, format_serial, load_credentials
from cellcascade.link.rpc import UnreachableError
from cellcascade.settings.encoding import decode_fleet, decode_settings
from cellcascade.settings.messages import CORE_SCOPE
from tests.admin.stub_core import FLEET, StubCore
from tests.certificates import read_certificate
from tests.telemetry.support import build_fleet


def read_serial(directory, holder_id):
    return format_serial(read_certificate(directory / "credentials" / holder_id))


async def push_restored_file(push, force):
    return await push.push_settings(force, is_restore=True)


async def rotate_key(core, kind):
    await core.push(lambda deployment: deployment.add_key(kind))
    await core.push(operation=Push.retire_keys)


@pytest.mark.parametrize("old_name", ["", "fleet.toml", "authority"])
async def test_a_directory_with_an_old_part_sends_nothing(core, old_name):
    await core.push()
    old = core.copy_directory("old")
    await core.push(lambda deployment: deployment.replace_machine("hub-1-a", "127.0.0.99"))
    if old_name == "fleet.toml":
        shutil.copytree(core.directory / "authority", old / "authority", dirs_exist_ok=True)
    elif old_name == "authority":
        shutil.copy(core.directory / "fleet.toml", old)
    with pytest.raises(InputError, match=r"out of date: the fleet has settings version 2.*fleet pull"):
        await core.push(lambda deployment: deployment.revoke_credentials("tower-1"), old)
    assert core.get_settings().version == 2


async def test_failed_pushes_do_not_let_an_old_directory_overtake_the_fleet(core):
    old, core.accepts_writes = core.copy_directory("old"), False
    for _ in range(2):
        with pytest.raises(UnreachableError):
            await core.push(directory=old)
    core.accepts_writes = True
    await core.push(lambda deployment: deployment.add_tower("added", "hub-1"))
    with pytest.raises(InputError, match="another copy of this directory pushed it"):
        await core.push(directory=old)


async def test_the_current_directory_pushes_to_a_restored_core_and_does_not_pull_from_it(core):
    await core.push()
    old_packages = dict(core.packages)
    await core.push(lambda deployment: deployment.add_tower("added", "hub-1"))
    core.packages = old_packages
    with pytest.raises(InputError, match="nothing to pull"):
        await core.pull(core.directory)
    assert (await core.push()).version == 3 and "added" in core.get_fleet().towers_by_id


@pytest.mark.parametrize("is_core_restored", [False, True])
async def test_a_pulled_directory_keeps_the_members_and_revokes_every_certificate(core, is_core_restored):
    await core.push()
    old, core_package, serials = core.copy_directory("old"), core.packages[CORE_SCOPE], set()
    for _ in range(2):
        await core.push(lambda deployment: deployment.renew_credentials(["tower-1", "tower-2"]))
        serials.add(read_serial(core.directory, "tower-1"))
    await core.push(lambda deployment: deployment.replace_machine("hub-1-a", "127.0.0.99"))
    await core.push(lambda deployment: deployment.add_tower("added", "hub-1"))
    expected = core.get_fleet()
    if is_core_restored:
        core.packages[CORE_SCOPE] = core_package
    with pytest.raises(InputError, match="out of date"):
        await core.push(lambda deployment: deployment.revoke_credentials("tower-1"), old)
    result = await core.pull(old)
    assert (result.revoked_ids, result.superseded_ids) == (("tower-1",), ("hub-1-a",))
    assert "added" not in load_fleet(old / result.previous_fleet_path).towers_by_id
    assert (await core.push(directory=old)).version == 6
    fleet = core.get_fleet()
    assert (fleet.hubs, fleet.towers) == (expected.hubs, expected.towers)
    assert fleet.revoked_certificates > expected.revoked_certificates | serials
    assert read_serial(old, "tower-2") == read_serial(core.directory, "tower-2")


async def test_a_pulled_directory_revokes_an_operator_that_another_copy_added(core):
    old = core.copy_directory("old")
    await core.push(lambda deployment: deployment.add_operator("second"))
    assert (await core.pull(old)).previous_fleet_path is None
    await core.push(lambda deployment: deployment.revoke_credentials("second"), old)
    assert core.get_settings().revoked_certificates == {
        read_serial(core.directory, "second"),
        format_group_serial("second", 0),
    }


async def test_a_pulled_directory_replaces_a_signing_key_that_it_lacks(core):
    old = core.copy_directory("old")
    await rotate_key(core, KeyKind.SIGNING)
    lost_key, retired_key = core.get_settings().verify_keys
    assert (await core.pull(old)).is_rotating
    await core.push(directory=old)
    new_key, *other_keys = core.get_settings().verify_keys
    assert other_keys == [lost_key, retired_key]
    await core.push(directory=old, operation=Push.retire_keys)
    assert core.get_settings().verify_keys == [
        new_key,
        replace(lost_key, last_generation=5, last_sequence=9),
        retired_key,
    ]
    assert load_credentials(old / "credentials" / "core-1").keyring.can_sign()


async def test_a_pull_needs_the_key_of_the_current_authority(core):
    before = core.copy_directory("before")
    await core.push(lambda deployment: deployment.add_key(KeyKind.CA))
    during = core.copy_directory("during")
    with pytest.raises(InputError, match="lacks the private key of 'cellcascade CA 2'"):
        await core.pull(before)
    await core.push(operation=Push.retire_keys)
    expected = core.get_settings()
    await core.pull(during)
    await core.push(directory=during)
    assert core.get_settings().authority_certificates == expected.authority_certificates
    assert core.get_settings().retired_authorities == {"cellcascade CA"}


async def test_a_reported_version_is_never_adopted(core):
    core.reported_versions["tower-2"] = 2**48
    assert (await core.push(lambda deployment: deployment.revoke_credentials("tower-2"))).version == 1
    assert load_fleet(core.directory / "fleet.toml").settings_version == 1


@pytest.mark.parametrize(
    ("changes", "message"), [({"suspension": "waiting for hub-1"}, "recovering"), ({"release": None}, "no generation")]
)
async def test_keys_are_not_retired_while_the_core_may_lack_generations(core, changes, message):
    await core.push(lambda deployment: deployment.add_key(KeyKind.SIGNING))
    core.status = replace(core.status, **changes)
    with pytest.raises(InputError, match=f"no key was retired.*{message}"):
        await core.push(operation=Push.retire_keys)
    await core.push()
    assert [key.last_generation for key in core.get_settings().verify_keys] == [None, None]


@pytest.mark.parametrize("reported_version", [0, None])
def test_a_repeated_push_reverts_what_an_interrupted_one_left_unconfirmed(tmp_path, reported_version):
    """The tower has reverted the settings. With None, their next trial then cuts it off again."""
    fleet = replace(
        FLEET, distribution=DistributionSettings(settings_trial_s=5), telemetry=TelemetrySettings(report_interval_s=0.5)
    )
    core = StubCore(tmp_path, fleet)
    with (tmp_path / "fleet.toml").open("a") as file:
        file.write("\n[links]\ntower_budget_mbps = 3.0\n")

    async def push_twice():
        core.reported_versions["tower-1"] = 0
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(core.push(), 2)
        assert core.get_fleet().links != fleet.links
        if reported_version is None:
            core.problems["tower-1"] = "settings version 1: no contact with a hub node within 5 s"
            asyncio.get_running_loop().call_later(1, core.reported_versions.update, {"tower-1": None})
        with pytest.raises(InputError, match=r"version 2 was reverted.* tower-1"):
            await core.push()
        assert core.get_fleet().links == fleet.links == load_fleet(tmp_path / "hubs" / "hub-1.toml").links
        core.reported_versions["tower-1"] = None
        assert (await core.push()).disconnected_ids == ["tower-1"]

    VirtualLoop(0).run_coroutine(push_twice())


@pytest.mark.parametrize(
    ("last_version", "stored_version", "age_s", "is_awaited"),
    [
        (1, 0, 0, False),
        (0, 0, 0, True),
        (0, 0, 86400, True),
        (None, 0, 86400, False),
        (None, 1, 0, False),
        (None, 0, 0, True),
    ],
)
def test_an_interrupted_push_is_judged_by_the_last_report_of_a_disconnected_node(
    tmp_path, monkeypatch, last_version, stored_version, age_s, is_awaited
):
    core = StubCore(tmp_path)
    with (tmp_path / "fleet.toml").open("a") as file:
        file.write("\n[links]\ntower_budget_mbps = 3.0\n")

    async def push_twice():
        core.reported_versions["tower-1"] = 0
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(core.push(), 2)
        core.reported_versions["tower-1"] = None
        core.last_versions = {} if last_version is None else {"tower-1": last_version}
        core.stored_versions = {"tower-1": stored_version}
        monkeypatch.setattr("cellcascade.admin.push.time", SimpleNamespace(time=lambda: time.time() + age_s))
        with pytest.raises(InputError, match="since an interrupted push") if is_awaited else contextlib.nullcontext():
            await core.push()
        assert core.get_fleet().links.tower_budget_mbps == 3.0

    VirtualLoop(0).run_coroutine(push_twice())


def test_a_push_keeps_an_interrupted_one_whose_confirmation_no_site_has_stored(tmp_path):
    core = StubCore(tmp_path)
    with (tmp_path / "fleet.toml").open("a") as file:
        file.write("\n[links]\ntower_budget_mbps = 3.0\n")

    async def push_twice():
        core.reported_versions["tower-1"] = 0
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(core.push(), 2)
        # The tower confirms and stops, and both sites restart before their next write.
        core.reported_versions["tower-1"], core.last_versions, core.stored_versions = None, {}, {}
        with pytest.raises(InputError, match=r"is in effect, but .* since an interrupted push: tower-1"):
            await core.push()
        assert (await core.push()).disconnected_ids == ["tower-1"]
        assert core.get_fleet().links.tower_budget_mbps == 3.0

    VirtualLoop(0).run_coroutine(push_twice())


async def test_each_placement_of_a_tower_has_a_higher_count(tmp_path):
    core, counts = StubCore(tmp_path, build_fleet([1, 1, 1])), []
    tower_id, original_text = core.initial_fleet.towers[0].id, (tmp_path / "fleet.toml").read_text()

    async def push_file(**settings):
        (tmp_path / "fleet.toml").write_text(original_text)
        await core.push(lambda deployment: deployment.change_towers({tower_id: settings}), operation=push_restored_file)
        counts.append(core.get_fleet().towers_by_id[tower_id].rehome_count)
        assert load_fleet(tmp_path / "fleet.toml") == core.get_fleet()

    for settings in ({}, {"standby_hub": False}, {"standby_hub": False}, {}):
        await push_file(**settings)
    core.accepts_writes = False  # A hub may still get these settings from a minority of the core nodes.
    with pytest.raises(UnreachableError):
        await push_file(standby_hub=False)
    core.accepts_writes = True
    await core.push(lambda deployment: deployment.change_towers({tower_id: {"standby_hub": True, "rehome_count": 0}}))
    assert [*counts, core.get_fleet().towers_by_id[tower_id].rehome_count] == [0, 1, 1, 2, 4]


def test_a_reverted_move_may_pass_its_trial_at_the_standby_in_each_later_version(tmp_path):
    core = StubCore(tmp_path, build_fleet([1, 1, 1]))
    tower, original_text = core.initial_fleet.towers[0], (tmp_path / "fleet.toml").read_text()
    core.reported_versions = {f"{tower.hub}-{name}": None for name in "abc"} | {tower.id: 0}

    def read_tower_settings():
        settings = decode_settings(core.packages[tower.hub].select_forwarded(tower.id))
        return (
            settings.hub_id,
            decode_fleet(settings.fleet).towers_by_id[tower.id].rehome_count,
            settings.standby_trial_ids,
        )

    async def push_twice():
        with pytest.raises(InputError, match="was reverted"):
            await core.push(lambda deployment: deployment.rehome_tower(tower.id, "hub-1"))
        assert read_tower_settings() == (tower.hub, 2, {tower.id})
        core.reported_versions[tower.id] = None  # It misses the revert.
        (tmp_path / "fleet.toml").write_text(original_text)
        await core.push()
        assert read_tower_settings() == (tower.hub, 2, {tower.id})

    VirtualLoop(0).run_coroutine(push_twice())


async def test_a_hub_cannot_be_renamed(core):
    path = core.directory / "fleet.toml"
    path.write_text(path.read_text().replace('"hub-1"', '"cork"'))
    with pytest.raises(InputError, match="hub-1-a is a machine of hub hub-1, and cannot become a machine of hub cork"):
        await core.push(discarded_hub_ids=["hub-1"])
    assert not core.packages


async def test_every_push_gives_the_sites_the_signing_key(core):
    await core.push()
    assert core.signing_keys == {"core-1": (core.directory / "authority" / "generation.key").read_bytes()}


def test_a_connected_node_that_does_not_confirm_fails_a_push_with_nothing_to_revert(tmp_path):
    core = StubCore(tmp_path)
    core.reported_versions["hub-1-a"] = 0
    with pytest.raises(
        InputError, match="version 1 is in effect, but these connected nodes did not confirm it: hub-1-a"
    ):
        VirtualLoop(0).run_coroutine(core.push(lambda deployment: deployment.revoke_credentials("tower-1")))


def test_a_push_is_refused_with_a_certificate_that_it_revokes(core):
    with open_deployment(core.directory / "fleet.toml") as deployment:
        deployment.revoke_credentials("operator")
        with pytest.raises(InputError, match=r"nothing was sent.*fleet renew"):
            run_push(deployment, None, as_json=True)


async def test_a_restored_fleet_file_undoes_a_setting_on_request_but_no_revocation(core):
    text = (path := core.directory / "fleet.toml").read_text()
    path.write_text(f"{text}\n[links]\ntower_budget_mbps = 3.0\n")
    await core.push(lambda deployment: deployment.revoke_credentials("tower-1"))
    path.write_text(text)
    result = await core.push(operation=push_restored_file)
    assert (result.version, result.restored_version) == (2, 0)
    assert core.get_fleet().links == FLEET.links and len(core.get_fleet().revoked_certificates) == 2


@pytest.mark.parametrize("is_core_restored", [False, True])
@pytest.mark.parametrize("is_forced", [False, True])
async def test_earlier_fleet_file_does_not_undo_a_confirmed_setting_in_an_unrelated_push(
    core, is_core_restored, is_forced
):
    await core.push()
    text, old_packages = (path := core.directory / "fleet.toml").read_text(), dict(core.packages)
    path.write_text(f"{text}\n[links]\ntower_budget_mbps = 3.0\n")
    await core.push(lambda deployment: deployment.change_towers({"tower-2": {"labels": {"region": "west"}}}))
    path.write_text(text)
    if is_core_restored:
        core.packages = old_packages
    expected_packages = dict(core.packages)

    for _ in range(2):
        with pytest.raises(InputError, match=r"version 2 in links.tower_budget_mbps, towers.tower-2.labels.region\. "):
            await core.push(
                lambda deployment: deployment.revoke_credentials("tower-1"),
                operation=lambda push, _: push.push_settings(is_forced),
            )

    assert core.packages == expected_packages


async def test_earlier_fleet_file_with_the_running_settings_is_pushed(core):
    text = (path := core.directory / "fleet.toml").read_text()
    await core.push(lambda deployment: deployment.revoke_credentials("tower-1"))
    path.write_text(text)
    result = await core.push()
    assert (result.version, result.restored_version, len(core.get_fleet().revoked_certificates)) == (2, None, 2)


async def test_fleet_file_does_not_undo_the_push_of_another_file_in_its_directory(core):
    copy_path = core.directory / "copy.toml"
    copy_path.write_text(f"{(core.directory / 'fleet.toml').read_text()}\n[links]\ntower_budget_mbps = 3.0\n")
    with open_deployment(copy_path) as deployment:
        await Push(deployment, core, lambda *progress: None).push_settings()
    with pytest.raises(InputError, match=r"out of date.*fleet pull"):
        await core.push()
    await core.pull(core.directory)
    await core.push()
    assert core.get_fleet().links.tower_budget_mbps == 3.0


async def test_push_revokes_the_nodes_whose_entries_were_deleted_by_hand(tmp_path):
    core = StubCore(tmp_path, build_fleet([1, 0]))
    hub = core.initial_fleet.hubs[1]
    with open_deployment(tmp_path / "fleet.toml") as deployment:
        deployment.replace_fleet(replace(deployment.fleet, hubs=deployment.fleet.hubs[:1]))
    await core.push(discarded_hub_ids=[hub.id])
    assert core.get_settings().revoked_certificates >= {read_serial(tmp_path, machine.id) for machine in hub.machines}


@pytest.mark.parametrize("is_forced", [False, True])
async def test_tower_whose_entry_was_deleted_by_hand_is_revoked_only_on_request(core, is_forced):
    serial = read_serial(core.directory, "tower-1")
    towers = tuple(tower for tower in FLEET.towers if tower.id != "tower-1")
    with pytest.raises(InputError, match=r"nothing was sent: fleet.toml lacks tower-1,"):
        await core.push(lambda deployment: deployment.replace_fleet(replace(deployment.fleet, towers=towers)))
    assert not core.packages and not load_fleet(core.directory / "fleet.toml").revoked_certificates
    if is_forced:
        await core.push(operation=lambda push, _: push.push_settings(force=True))
    else:
        await core.push(lambda deployment: deployment.remove_tower("tower-1"))
    assert serial in core.get_settings().revoked_certificates


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a node counts as connected for five report intervals")
def test_push_just_after_the_failure_of_a_node_is_not_reverted(tmp_path):
    core = StubCore(tmp_path)
    with (tmp_path / "fleet.toml").open("a") as file:
        file.write("\n[links]\ntower_budget_mbps = 3.0\n")

    async def push_after_failure():
        core.reported_versions["tower-1"] = 0  # It has stopped before the push, so it never reports a revert.
        asyncio.get_running_loop().call_later(9, core.reported_versions.update, {"tower-1": None})
        with contextlib.suppress(InputError):
            await core.push()
        assert core.get_fleet().links.tower_budget_mbps == 3.0

    VirtualLoop(0).run_coroutine(push_after_failure())


async def test_first_push_of_a_pulled_directory_confirms_the_revocations_of_the_other_copy(core):
    old = core.copy_directory("old")
    await core.push(lambda deployment: deployment.revoke_credentials("tower-1"))
    await core.pull(old)
    failure = mock.patch.object(CoreClient, "confirm_revocations", side_effect=UnreachableError("no quorum"))
    with failure, pytest.raises(InputError, match="revocations may not survive"):
        await core.push(directory=old)


async def test_hubs_get_the_moment_of_each_revocation_of_a_machine_also_from_a_pulled_directory(core):
    old, serial, start_s = core.copy_directory("old"), read_serial(core.directory, "hub-1-a"), time.monotonic()
    await core.push(lambda deployment: list(map(deployment.revoke_credentials, ["hub-1-a", "tower-1"])))
    cutoffs = core.get_settings("hub-1").key_cutoffs
    assert cutoffs.keys() == {serial, format_group_serial("hub-1-a", 0)}
    (reading,) = cutoffs[serial].readings
    assert (cutoffs[serial].head, reading.clock_id) == (5, 7)
    assert 100 < reading.time_s <= 100 + 1.25 * (time.monotonic() - start_s)
    await core.pull(old)
    await core.push(directory=old)
    assert core.get_settings("hub-1").key_cutoffs == cutoffs


@pytest.mark.parametrize(("registered_count", "expected_count"), [(0, 0), (2, 3), (2**62, 0)])
async def test_tower_with_a_reused_id_continues_above_the_registered_count(core, registered_count, expected_count):
    core.registered_counts["tower-1"] = registered_count
    await core.push(lambda deployment: deployment.remove_tower("tower-1"))
    await core.push(lambda deployment: deployment.add_tower("tower-1", "hub-1"))
    await core.push()
    assert core.get_fleet().towers_by_id["tower-1"].rehome_count == expected_count


@pytest.mark.parametrize("is_pulled", [False, True])
def test_a_failed_push_to_a_restored_core_reverts_only_its_own_change(tmp_path, is_pulled):
    core = StubCore(tmp_path / "deployment")

    async def push_after_restore():
        await core.push()
        directory, old_package = core.copy_directory("old") if is_pulled else core.directory, core.packages[CORE_SCOPE]
        with (core.directory / "fleet.toml").open("a") as file:
            file.write("\n[links]\ntower_budget_mbps = 3.0\n")
        await core.push()
        core.packages[CORE_SCOPE], core.reported_versions["tower-1"] = old_package, 2
        await core.pull(directory)
        path = directory / "fleet.toml"
        path.write_text(path.read_text().replace("tower_budget_mbps = 3.0", "tower_budget_mbps = 4.0"))
        with pytest.raises(InputError, match="was reverted"):
            await core.push(directory=directory)
        assert core.get_fleet().links.tower_budget_mbps == 3.0

    VirtualLoop(0).run_coroutine(push_after_restore())


@pytest.mark.parametrize("words", ["remove-tower tower-1", "add-tower added --hub hub-1", "add-operator added"])
def test_a_member_command_whose_push_failed_can_be_repeated(core, monkeypatch, words):
    pushed_serials = []

    def record_push(deployment, *arguments):
        pushed_serials.append([record.serial for record in deployment.list_issued()])

    def run_command():
        return CliRunner().invoke(fleet_app, [*words.split(), "--push", "--fleet", str(core.directory / "fleet.toml")])

    VirtualLoop(0).run_coroutine(core.push())
    monkeypatch.setattr("cellcascade.cli.deployment.run_push", record_push)
    assert [run_command().exit_code for _ in range(2)] == [0, 0]
    assert pushed_serials[0] == pushed_serials[1]
    if words.startswith("add"):
        VirtualLoop(0).run_coroutine(core.push())
        assert "already in use" in str(run_command().exception)


def test_a_push_waits_for_a_tower_that_fetches_its_settings_behind_a_download_on_a_small_budget(tmp_path):
    capacity = replace(FLEET.capacity, tower_model_mb=1.0, hub_model_mb=1.0)
    core = StubCore(tmp_path, replace(FLEET, capacity=capacity, links=replace(FLEET.links, tower_budget_mbps=0.16)))
    core.reported_versions["tower-1"] = 0

    async def push_settings():
        asyncio.get_running_loop().call_later(100, core.reported_versions.clear)
        assert not (await core.push()).disconnected_ids

    VirtualLoop(0).run_coroutine(push_settings())


async def test_tower_that_a_held_wave_would_contain_by_chance_is_not_added(core):
    towers = build_tower_set({"tower-1", "colliding"}, FLEET.towers_by_id)
    rollout = Rollout(generation=6, first_generation=6, waves=(Wave("id=tower-1", 1),), towers=towers, is_held=True)
    core.status = replace(core.status, release=replace(core.status.release, head=6, canary=6, rollout=rollout))
    await core.push(lambda deployment: deployment.add_tower("added", "hub-1"))

    with pytest.raises(InputError, match="colliding would join the waves of generation 6"):
        await core.push(lambda deployment: deployment.add_tower("colliding", "hub-1"))

    assert core.get_fleet().towers_by_id.keys() == {"tower-1", "tower-2", "added"}


@pytest.mark.parametrize("cause", ["no core site leads", "the core is recovering"])
async def test_tower_is_not_added_while_a_hold_cannot_be_ruled_out(core, monkeypatch, cause):
    if cause == "no core site leads":
        monkeypatch.setattr(CoreClient, "get_status", mock.AsyncMock(side_effect=UnreachableError("no leader")))
    else:
        core.status = replace(core.status, suspension="awaiting the hubs")
    await core.push()

    with pytest.raises(InputError, match=f"added cannot be added, because {cause}"):
        await core.push(lambda deployment: deployment.add_tower("added", "hub-1"))


async def test_tower_is_added_to_a_new_fleet_that_lacks_a_hub_machine(core, monkeypatch):
    def end_suspension(limit):
        core.status = replace(core.status, suspension=None)

    core.status = replace(core.status, release=None, suspension="waiting for hub-1")
    monkeypatch.setattr(CoreClient, "list_generations", mock.AsyncMock(side_effect=end_suspension))

    await core.push(lambda deployment: deployment.add_tower("added", "hub-1"))

    assert "added" in core.get_fleet().towers_by_id


async def test_only_the_core_gets_labels_and_a_pull_of_newer_hub_settings_keeps_them(core):
    old = core.copy_directory("old")
    await core.push(lambda deployment: deployment.change_towers({"tower-1": {"labels": {"region": "west"}}}))
    core_package = core.packages[CORE_SCOPE]
    await core.push()
    core.packages[CORE_SCOPE] = core_package

    await core.pull(old)

    assert b"labels" not in core.get_settings("hub-1").fleet
    assert load_fleet(old / "fleet.toml").towers_by_id["tower-1"].labels == {"region": "west"}
