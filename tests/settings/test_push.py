import asyncio
import shutil

import pytest
from msgspec.structs import replace

from cellcascade.admin import push
from cellcascade.admin.authority import KeyKind
from cellcascade.admin.deployment import open_deployment
from cellcascade.admin.packages import build_packages
from cellcascade.admin.push import Push
from cellcascade.config.fleet import Role
from cellcascade.core.settings_service import HUB_PACKAGE_DIRECTORY
from cellcascade.errors import InputError
from cellcascade.generation.manifest import Release
from cellcascade.generation.signing import sign_record, verify_record
from cellcascade.generation.waiting import cancel_tasks
from cellcascade.link.http.transport import HttpTransport
from cellcascade.link.identity.credentials import load_credentials
from cellcascade.link.rpc import CallError, Empty, RejectedError
from cellcascade.settings import messages
from cellcascade.settings.messages import (
    GET_PROGRESS,
    GET_REPORTED_VERSIONS,
    GET_STORED_VERSIONS,
    LIST_SETTINGS,
    READ_SETTINGS,
    WRITE_SETTINGS,
)
from cellcascade.storage.file_disk import FileDisk
from cellcascade.storage.record_file import write_record
from tests.local_fleet import format_host
from tests.settings import settings_fleet
from tests.settings.settings_fleet import RELEASE, run_fleet
from tests.waiting import wait_until

UNUSED_HOST = format_host(99)


async def test_settings_moves_and_renewals_reach_every_node_and_survive_a_restart(tmp_path):
    def change(deployment):
        deployment.rehome_tower("mobile", "west")
        deployment.renew_credentials(deployment.fleet.node_ids)

    async with run_fleet(tmp_path) as fleet:
        await fleet.stop_node("fixed")
        await fleet.wait_for_reports()
        with fleet.edit_fleet_file() as document:
            document["links"] = {"tower_budget_mbps": 3.0}
        result = await fleet.push(change)
        assert (result.confirmed_count, result.disconnected_ids) == (10, ["fixed"])
        assert fleet.contexts["mobile"].fleet.get_hub("mobile").id == "west"
        fleet.start_node("fixed")
        await wait_until(
            lambda: all(item.settings_version == result.version + 1 for item in fleet.contexts.values()), 60
        )
        assert [tower.id for tower in fleet.contexts["east-a"].fleet.towers_by_hub_id["east"]] == ["fixed"]
        for node_id in list(fleet.contexts):
            await fleet.stop_node(node_id)
            fleet.start_node(node_id)
            assert fleet.contexts[node_id].fleet.links.tower_budget_mbps == 3
            issued = (tmp_path / "credentials" / node_id / "identity.pem").read_bytes()
            assert fleet.stores[node_id].credentials.identity_path.read_bytes() == issued


async def test_settings_that_cut_a_tower_off_revert_everywhere_but_a_revocation_stays(tmp_path):
    async with run_fleet(tmp_path, trial_s=5) as fleet:
        with fleet.edit_fleet_file() as document:
            document["links"] = {"tower_budget_mbps": 3.0}
            document["towers"][0]["routes"] = {f"east-{name}": UNUSED_HOST for name in "abc"}
        with pytest.raises(InputError, match=r"version 1 was reverted.* mobile"):
            await fleet.push(lambda deployment: deployment.revoke_credentials("fixed"))
        contexts = [context for context in fleet.contexts.values() if context.node_id != "fixed"]
        await wait_until(lambda: all(context.settings_version == 2 for context in contexts))
        for context in contexts:
            assert context.fleet.links.tower_budget_mbps == 2
            assert len(context.fleet.revoked_certificates) == 2 * (
                context.node_id != "mobile"
            )  # It has no tower as a peer.
            assert "settings_reverted" not in context.conditions
        await fleet.wait_for_reports(missing_ids={"fixed"})


async def test_a_tower_that_fails_during_a_revocation_is_only_listed(tmp_path):
    async with run_fleet(tmp_path, trial_s=5) as fleet:
        await fleet.stop_node("mobile")
        result = await fleet.push(lambda deployment: deployment.revoke_credentials("west-a"))
        assert result.version == 1 and "mobile" in result.disconnected_ids
        await fleet.wait_for_reports(missing_ids={"west-a"})


@pytest.mark.parametrize("revocation_count", [0, 1])
async def test_nodes_refuse_certificates_that_the_revoking_directory_has_no_record_of(tmp_path, revocation_count):
    async with run_fleet(tmp_path) as fleet:
        await fleet.stop_node("fixed")
        with open_deployment(fleet.fleet_path) as deployment:
            deployment.add_operator("second")
            shutil.rmtree(tmp_path / "credentials" / "fixed")  # A push would replace the unknown certificate.
            for holder_id in ["fixed", "second"] * revocation_count:
                deployment.revoke_credentials(holder_id)
            for directory, role in (("nodes/fixed", Role.TOWER), ("credentials/unknown", Role.OPERATOR)):
                holder_id = "fixed" if role is Role.TOWER else "second"
                deployment.authority.issue_credentials(
                    tmp_path / directory, holder_id, role, revocation_count=revocation_count
                )
        fleet.start_node("fixed")
        await fleet.push()
        await wait_until(lambda: fleet.contexts["fixed"].settings_version == 1)
        await fleet.call_core("a", GET_PROGRESS, Empty(), "unknown")
        await fleet.push(lambda deployment: list(map(deployment.revoke_credentials, ["fixed", "second"])))
        await fleet.wait_for_reports(missing_ids={"fixed"})
        with pytest.raises(RejectedError, match="is revoked"):
            await fleet.call_core("a", GET_PROGRESS, Empty(), "unknown")


async def test_a_machine_is_replaced_while_the_core_still_counts_it_as_connected(tmp_path):
    async with run_fleet(tmp_path) as fleet:
        await fleet.stop_node("east-a")
        result = await fleet.push(lambda deployment: deployment.replace_machine("east-a", UNUSED_HOST))
        assert (result.version, result.disconnected_ids) == (1, ["east-a"])
        tower_fleet = fleet.contexts["mobile"].fleet
        assert (tower_fleet.get_node("east-a").host, len(tower_fleet.revoked_certificates)) == (UNUSED_HOST, 2)


async def test_long_intervals_can_be_corrected(tmp_path):
    async with run_fleet(tmp_path) as fleet:
        for version, interval_s in ((1, 1000), (2, 0.2)):
            with fleet.edit_fleet_file() as document:
                document["distribution"]["poll_interval_s"] = interval_s
            result = await fleet.push()
            assert (result.version, result.confirmed_count) == (version, 11)
            for tower_id in ("mobile", "fixed"):
                fleet.contexts[tower_id].settings_offers = {}  # The next generation poll is in 1000 s.


async def test_a_hub_that_loses_the_core_reverts_without_the_operator(tmp_path):
    async with run_fleet(tmp_path, trial_s=5) as fleet:
        with fleet.edit_fleet_file() as document:
            del document["towers"][1]
            for machine in document["hubs"][0]["machines"]:
                machine["routes"] = {"a": UNUSED_HOST, "b": UNUSED_HOST}
        push, context = asyncio.create_task(fleet.push(force=True)), fleet.contexts["east-a"]
        await wait_until(lambda: context.fleet.get_node("east-a").routes)
        await cancel_tasks([push])
        await wait_until(lambda: "settings_reverted" in context.conditions)
        assert "no contact with a core node" in context.conditions["settings_reverted"]
        assert not context.fleet.get_node("east-a").routes and list(context.fleet.towers_by_id) == ["mobile"]


async def test_keys_rotate_once_every_node_trusts_them_and_the_old_ones_are_then_refused(tmp_path):
    def add_keys(deployment):
        deployment.add_operator("old")
        (tmp_path / "credentials" / "old").rename(tmp_path / "old")
        for kind in KeyKind:
            deployment.add_key(kind)

    async with run_fleet(tmp_path) as fleet:
        old_keyring = load_credentials(tmp_path / "credentials" / "a").keyring
        await fleet.stop_node("fixed")
        await fleet.wait_for_reports()
        with pytest.raises(InputError, match="still need the old keys: fixed"):
            await fleet.push(add_keys, Push.retire_keys)
        fleet.start_node("fixed")
        await fleet.wait_for_reports()
        assert (await fleet.push(operation=Push.retire_keys)).confirmed_count == 11
        for node_id in ("fixed", "east-a", "a"):
            await fleet.stop_node(node_id)
            fleet.start_node(node_id)
        await asyncio.sleep(0)
        await fleet.wait_for_reports()
        assert fleet.stores["witness"].credentials.keyring.signing_key is None
        newer = Release(sequence=RELEASE.sequence + 1, head=6, released=6)
        for site_id, tower_id in (("a", "mobile"), ("b", "fixed")):
            site_keyring, keyring = (fleet.stores[node_id].credentials.keyring for node_id in (site_id, tower_id))
            assert verify_record(sign_record(newer, site_keyring), Release, keyring) == newer
            assert verify_record(sign_record(RELEASE, old_keyring), Release, keyring) == RELEASE
            with pytest.raises(InputError, match="retired"):
                verify_record(sign_record(newer, old_keyring), Release, keyring)
        (tmp_path / "old" / "ca.pem").write_bytes(fleet.stores["a"].credentials.ca_path.read_bytes())
        old_credentials = load_credentials(tmp_path / "old")
        async with HttpTransport.for_operator(fleet.contexts["b"].fleet, old_credentials) as transport:
            with pytest.raises(CallError):
                await transport.call_method("b", GET_PROGRESS, Empty())


async def test_a_restored_core_adopts_the_revocations_and_keys_of_its_hubs(tmp_path):
    async with run_fleet(tmp_path) as fleet:
        core_ids = ("a", "b", "witness")
        image = shutil.copytree(tmp_path / "nodes", tmp_path / "image", ignore=shutil.ignore_patterns(".tmp"))
        await fleet.push(lambda deployment: (deployment.add_operator("old"), deployment.add_key(KeyKind.SIGNING)))
        result = await fleet.push(lambda deployment: deployment.revoke_credentials("old"), Push.retire_keys)
        for core_id in core_ids:
            await fleet.stop_node(core_id)
        for core_id in core_ids:
            shutil.rmtree(tmp_path / "nodes" / core_id)
            shutil.copytree(image / core_id, tmp_path / "nodes" / core_id)
            fleet.start_node(core_id)
        await wait_until(lambda: all("settings_outdated" in fleet.contexts[key].conditions for key in core_ids))
        for core_id in core_ids:
            assert fleet.contexts[core_id].revocations_version == result.version
            with pytest.raises(RejectedError, match="is revoked"):
                await fleet.call_core(core_id, GET_PROGRESS, Empty(), "old")
        assert "signing_key_retired" in fleet.contexts["a"].conditions
        await fleet.push()
        await wait_until(lambda: not any(fleet.contexts[key].conditions for key in core_ids))


async def test_a_core_node_learns_from_a_hub_package_that_its_settings_lack_a_hub(tmp_path):
    async with run_fleet(tmp_path) as fleet:
        with fleet.edit_fleet_file() as document:
            machines = [{"id": f"added-{index}", "host": format_host(90 + index)} for index in range(3)]
            document["hubs"].append({"id": "added", "machines": machines})
        with open_deployment(fleet.fleet_path) as deployment:
            package, *_, core_package = build_packages(deployment, deployment.fleet, 1, {})
        await fleet.call_core("a", messages.OFFER_SETTINGS, package, "east-a")
        assert fleet.contexts["a"].unlisted_hub_ids == {"added"}
        await fleet.call_core("a", WRITE_SETTINGS, core_package)
        assert not fleet.contexts["a"].unlisted_hub_ids


async def test_a_hub_is_removed_only_without_towers_and_unfolded_deltas(tmp_path, monkeypatch):
    async with run_fleet(tmp_path) as fleet:
        text = fleet.fleet_path.read_text()
        with fleet.edit_fleet_file() as document:
            del document["hubs"][0], document["towers"]
        with pytest.raises(InputError, match=r"east cannot be removed.* deltas from fixed, mobile"):
            await fleet.push()
        fleet.fleet_path.write_text(text)
        with fleet.edit_fleet_file() as document:
            del document["hubs"][1]
        fleet.contexts["west-a"].has_unfolded_deltas = lambda: False
        with monkeypatch.context() as patch, pytest.raises(InputError, match=r"is folded.*--discard-hub west"):
            patch.setattr(push, "DRAINED_REPORT_TIMEOUT_S", 2)
            await fleet.push()
        fleet.contexts["west-b"].has_unfolded_deltas = lambda: False
        assert (await fleet.push()).confirmed_count == 8
        with pytest.raises(CallError, match="of west-a is revoked"):
            await fleet.call_core("a", LIST_SETTINGS, Empty(), "west-a")
        context = fleet.contexts["a"]  # A removal by a copied file revokes nothing.
        context.set_fleet(replace(context.fleet, revoked_certificates=frozenset()))
        with pytest.raises(CallError, match="lists no hub with ID west-a"):
            await fleet.call_core("a", LIST_SETTINGS, Empty(), "west-a")


async def test_a_push_removes_no_hub_before_the_others_store_every_generation(tmp_path, monkeypatch):
    monkeypatch.setattr(
        settings_fleet, "RELEASE", replace(settings_fleet.RELEASE, hub_sets=(("east", "north", "west"),))
    )
    async with run_fleet(tmp_path, hub_ids=("east", "west", "north")) as fleet:
        for name in "abc":
            fleet.contexts[f"north-{name}"].has_unfolded_deltas = lambda: False
        with fleet.edit_fleet_file() as document:
            del document["hubs"][2]
        fleet.has_hub_quorum = False
        with pytest.raises(push.HubInUseError, match="must first store every generation: only north has"):
            await fleet.push()

        fleet.has_hub_quorum = True
        assert (await fleet.push()).confirmed_count == 11


async def test_a_running_hub_that_the_quorum_needs_is_discarded_only_after_it_has_left_the_set(tmp_path, monkeypatch):
    async def discard_hub(operation, force):
        operation._discarded_hub_ids = ["north"]
        return await operation.push_settings(force)

    monkeypatch.setattr(
        settings_fleet, "RELEASE", replace(settings_fleet.RELEASE, hub_sets=(("east", "north", "west"),))
    )
    async with run_fleet(tmp_path, hub_ids=("east", "west", "north")) as fleet:
        for name in "abc":
            await fleet.stop_node(f"west-{name}")
        await fleet.wait_for_reports()
        with fleet.edit_fleet_file() as document:
            del document["hubs"][2]
        fleet.has_hub_quorum = False
        with pytest.raises(push.HubInUseError, match="must first store every generation"):
            await fleet.push(operation=discard_hub)


async def test_a_push_removes_at_most_half_of_the_hubs(tmp_path):
    async with run_fleet(tmp_path, hub_ids=("east", "west", "north")) as fleet:
        for machine_id in (f"{hub_id}-{name}" for hub_id in ("west", "north") for name in "abc"):
            fleet.contexts[machine_id].has_unfolded_deltas = lambda: False
        text = fleet.fleet_path.read_text()
        with fleet.edit_fleet_file() as document:
            del document["hubs"][2], document["hubs"][1]
        with pytest.raises(InputError, match="needs half of the hubs east, north, west"):
            await fleet.push()

        fleet.fleet_path.write_text(text)
        with fleet.edit_fleet_file() as document:
            del document["hubs"][2]
        assert (await fleet.push()).confirmed_count == 11


async def wait_for_stored_version(fleet, node_id, version):
    async with asyncio.timeout(60):
        while (await fleet.call_core("a", GET_STORED_VERSIONS, Empty())).get(node_id) != version:
            await asyncio.sleep(0.1)


async def test_a_hub_is_removed_once_a_tower_that_missed_its_move_has_confirmed_it(tmp_path, monkeypatch):
    monkeypatch.setattr(messages, "MAX_DRAINED_AGE_S", 4.0)
    async with run_fleet(tmp_path) as fleet:
        await fleet.stop_node("fixed")
        await fleet.wait_for_reports()
        await fleet.push(lambda deployment: [deployment.rehome_tower(key, "west") for key in ("fixed", "mobile")])
        for name in "abc":
            fleet.contexts[f"east-{name}"].has_unfolded_deltas = lambda: False
        with fleet.edit_fleet_file() as document:
            del document["hubs"][0]
        with pytest.raises(InputError, match="east cannot be removed, because fixed did not confirm the move"):
            await fleet.push()
        fleet.start_node("fixed")
        await wait_for_stored_version(fleet, "fixed", fleet.stores["a"].get_version())
        assert (await fleet.push()).confirmed_count == 8


@pytest.mark.parametrize("standby_hub", [True, False])
async def test_a_tower_that_is_restored_from_before_its_move_finds_its_hub(tmp_path, standby_hub):
    async with run_fleet(tmp_path, standby_hub=standby_hub) as fleet:
        image = shutil.copytree(
            tmp_path / "nodes" / "mobile", tmp_path / "image", ignore=shutil.ignore_patterns(".tmp")
        )
        await fleet.push(lambda deployment: deployment.rehome_tower("mobile", "west"))
        await fleet.stop_node("mobile")
        shutil.rmtree(tmp_path / "nodes" / "mobile")
        image.rename(tmp_path / "nodes" / "mobile")
        fleet.start_node("mobile")
        async with asyncio.timeout(8):
            while fleet.contexts["mobile"].fleet.get_hub("mobile").id != "west":
                await asyncio.sleep(0.1)


async def test_a_site_keeps_the_version_of_a_disconnected_node(tmp_path):
    async with run_fleet(tmp_path) as fleet:
        await fleet.push()
        await fleet.stop_node("fixed")
        await fleet.wait_for_reports()
        assert 1 in [(await fleet.call_core(site_id, GET_REPORTED_VERSIONS, Empty()))["fixed"] for site_id in "ab"]


async def test_a_push_keeps_an_interrupted_one_that_a_node_confirmed_before_both_sites_restarted(tmp_path):
    async with run_fleet(tmp_path) as fleet:
        with fleet.edit_fleet_file() as document:
            document["links"] = {"tower_budget_mbps": 3.0}
        push = asyncio.create_task(fleet.push())
        await wait_until(lambda: fleet.stores["a"].get_version() and fleet.stores["b"].get_version())
        await cancel_tasks([push])
        await wait_for_stored_version(fleet, "fixed", 1)
        for node_id in ("fixed", "a", "b"):
            await fleet.stop_node(node_id)
        await asyncio.sleep(3)  # The hub discards the last report of the tower.
        for site_id in "ab":
            fleet.start_node(site_id)
        await asyncio.sleep(0)
        await fleet.wait_for_reports()
        assert "fixed" not in await fleet.call_core("a", GET_REPORTED_VERSIONS, Empty())
        assert (await fleet.push()).disconnected_ids == ["fixed"]
        assert fleet.contexts["east-a"].fleet.links.tower_budget_mbps == 3.0


async def test_core_nodes_do_not_offer_each_other_the_package_of_a_removed_hub(tmp_path):
    async with run_fleet(tmp_path) as fleet:
        await fleet.push()
        with fleet.edit_fleet_file() as document:
            del document["hubs"][1]
        with open_deployment(fleet.fleet_path) as deployment:
            for package in build_packages(deployment, deployment.fleet, 2, {}):
                await fleet.call_core("a", WRITE_SETTINGS, package)
        assert await fleet.call_core("a", LIST_SETTINGS, Empty(), "witness") == {"_core": 2, "east": 2}


async def test_an_invalid_package_does_not_block_the_sync_of_other_hubs(tmp_path):
    async with run_fleet(tmp_path) as fleet:
        for core_id in "ab":
            await fleet.stop_node(core_id)
        with open_deployment(fleet.fleet_path) as deployment:
            east, west, _ = build_packages(deployment, deployment.fleet, 1, {})
        disk = FileDisk(tmp_path / "nodes" / "a" / HUB_PACKAGE_DIRECTORY)
        write_record(disk, "east", replace(east, signatures=[]))
        write_record(disk, "west", west)
        fleet.start_node("a")
        await wait_until((tmp_path / "nodes" / "witness" / HUB_PACKAGE_DIRECTORY / "west").exists, 30)
        assert not (tmp_path / "nodes" / "witness" / HUB_PACKAGE_DIRECTORY / "east").exists()


async def test_an_old_directory_without_node_credentials_pulls_and_moves_a_tower(tmp_path):
    async with run_fleet(tmp_path / "current") as fleet:
        old = shutil.copytree(fleet.directory, tmp_path / "old", ignore=shutil.ignore_patterns("nodes", "mobile"))
        await fleet.push(lambda deployment: deployment.add_key(KeyKind.SIGNING))
        fleet.fleet_path = old / "fleet.toml"
        with pytest.raises(InputError, match="out of date"):
            await fleet.push()
        await fleet.pull()
        await fleet.push(lambda deployment: deployment.rehome_tower("mobile", "west"))
        assert fleet.contexts["mobile"].fleet.get_hub("mobile").id == "west"
        await fleet.push(operation=Push.retire_keys)
        assert fleet.stores["a"].credentials.keyring.can_sign()


async def test_a_core_node_refuses_a_concurrent_push_and_the_witness_refuses_hubs(tmp_path):
    async with run_fleet(tmp_path) as fleet:
        with open_deployment(fleet.fleet_path) as deployment:
            first, second = (build_packages(deployment, deployment.fleet, 1, {}, push_id=key)[0] for key in "xy")
        for _ in range(2):
            await fleet.call_core("a", WRITE_SETTINGS, first)
        with pytest.raises(RejectedError, match="another copy of the deployment directory"):
            await fleet.call_core("a", WRITE_SETTINGS, second)
        for method, request in ((LIST_SETTINGS, Empty()), (READ_SETTINGS, "east")):
            with pytest.raises(RejectedError, match="serves no hub"):
                await fleet.call_core("witness", method, request, "east-a")
