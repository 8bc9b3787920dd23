"""Moves, reverted pushes, partitions and restores. The pushes are real; the delivery of settings is a model.

`MOVE_SEEDS=100:200` runs other seeds.
"""

import asyncio
import contextlib
import os
from random import Random
from unittest import mock

import pytest
from msgspec.structs import replace

from cellcascade.config.fleet import Hub, HubMachine
from cellcascade.core.policy.tower_registry import TowerRegistry
from cellcascade.errors import InputError
from cellcascade.generation.waiting import cancel_tasks
from cellcascade.settings.encoding import decode_fleet, decode_settings
from cellcascade.settings.messages import CORE_SCOPE
from tests.admin.stub_core import StubCore
from tests.generation.second_hub import NEW_MACHINE_IDS, add_second_hub
from tests.generation.sync_cluster import MACHINE_IDS, run_on_cluster

TOWER_ID, BYSTANDER_ID = "tower-0", "tower-1"
THIRD_IDS = ("third-a", "third-b", "third-c")
STEP_COUNT = 25
SEEDS = range(*map(int, os.environ.get("MOVE_SEEDS", "15:19").split(":")))


class MovingFleet:
    def __init__(self, cluster, directory, seed):
        self.cluster, self.random, self.trace = cluster, Random(seed), []
        self.core = StubCore(directory, cluster.network.fleet)
        self.hubs = cluster.network.fleet.hubs
        self.tower = cluster.nodes[TOWER_ID]
        self.packages = {}
        """By machine ID."""
        self.frozen_ids = set()
        """The machines that receive no settings."""
        self.pushing = None
        self.tower_images, self.core_images, self.fleet_texts = [], [], []

    def set_fleet(self, node_id, fleet):
        self.cluster.nodes[node_id].pinned_fleet = fleet
        self.cluster.nodes[node_id].reload_fleet()

    def get_version(self, node_id):
        return self.cluster.nodes[node_id].context.fleet.settings_version

    def is_connected(self, node_id, peer_id):
        return not self.cluster.network.blocked_pairs[node_id, peer_id]

    async def deliver_settings(self):
        while True:
            await asyncio.sleep(1)
            if CORE_SCOPE in self.core.packages and self.core.get_settings().version != self.get_version("core"):
                self.set_fleet("core", self.core.get_fleet())
            for hub in self.hubs:
                for machine in hub.machines:
                    self.update_machine(machine.id, hub.id)
            await self.update_tower()
            self.core.reported_versions[TOWER_ID] = self.get_version(TOWER_ID)

    def update_machine(self, machine_id, hub_id):
        package = self.core.packages.get(hub_id)
        if package in (None, self.packages.get(machine_id)) or machine_id in self.frozen_ids:
            return
        settings = decode_settings(package)
        if self.is_connected(machine_id, "core") and settings.version > self.get_version(machine_id):
            self.packages[machine_id] = package
            self.set_fleet(machine_id, decode_fleet(settings.fleet))

    async def update_tower(self):
        """Follow `SettingsSync._read_package`. The tower's trial passes at once."""
        fleet = self.tower.context.fleet
        hub = self.random.choice([fleet.get_hub(TOWER_ID), fleet.get_standby_hub(TOWER_ID) or fleet.get_hub(TOWER_ID)])
        machine_id = self.random.choice(hub.machines).id
        version, package = self.get_version(machine_id), self.packages.get(machine_id)
        if version <= fleet.settings_version or not self.is_connected(TOWER_ID, machine_id):
            return
        if TOWER_ID in decode_settings(package).moving_ids:
            is_recorded = sum(self.get_version(machine.id) >= version for machine in hub.machines) >= 2
            if not (is_recorded and await self.cluster.nodes[machine_id].context.commit_moves(version)):
                return
        if (forwarded := package.select_forwarded(TOWER_ID)) and self.tower.context.fleet is fleet:
            self.set_fleet(TOWER_ID, decode_fleet(decode_settings(forwarded).fleet))
            self.trace.append(("tower_settings", version))
            self.cluster.loop.call_later(self.random.uniform(0, 3), self.copy_images)

    def start_push(self, change=lambda deployment: None, is_reverted=False):
        async def push_settings():
            self.fleet_texts.append((self.core.directory / "fleet.toml").read_text())
            self.core.reported_versions[BYSTANDER_ID] = 0 if is_reverted else None
            with contextlib.suppress(InputError):
                await self.core.push(change)

        if self.pushing is None or self.pushing.done():
            if self.pushing:
                self.pushing.result()
            self.pushing = asyncio.create_task(push_settings())

    def move_tower(self):
        home, standby = self.random.sample([hub.id for hub in self.hubs], 2)
        placement = home, standby if self.random.random() < 0.8 else False, self.random.random() < 0.4
        self.start_move(*placement)
        return placement

    def start_move(self, hub_id, standby_hub, is_reverted=False):
        changes = {TOWER_ID: {"hub": hub_id, "standby_hub": standby_hub}}
        self.start_push(lambda deployment: deployment.change_towers(changes), is_reverted)

    def push_earlier_file(self):
        if self.fleet_texts and self.pushing.done():
            (self.core.directory / "fleet.toml").write_text(self.random.choice(self.fleet_texts))
            self.start_push(lambda deployment: deployment.set_settings_version(1000 * len(self.fleet_texts)))

    def partition_hubs(self):
        self.cluster.heal_partitions()
        self.frozen_ids, faults = set(), {}
        for hub in self.hubs:
            machine_ids = [machine.id for machine in self.random.sample(hub.machines, self.random.choice([1, 2, 3, 3]))]
            fault = self.random.choice([None, None, "core", TOWER_ID, "settings"])
            if fault == "settings":
                self.frozen_ids.update(machine_ids)
            elif fault:
                self.cluster.partition_nodes([fault], machine_ids)
            faults[hub.id] = fault, machine_ids
        return faults

    def copy_images(self):
        self.tower_images.append((dict(self.tower.disk.files), self.tower.context.fleet))
        self.core_images.append(dict(self.core.packages))

    def restore_tower(self, image=None):
        files, self.tower.pinned_fleet = image or self.random.choice(self.tower_images)
        self.cluster.restart_node(TOWER_ID, files, keep_watermark=not image and self.random.random() < 0.2)
        return self.get_version(TOWER_ID)

    def restore_core(self):
        """A recovery loses the registry, keeps `moves_version`, and continues with a higher generation."""
        core = self.cluster.core
        self.core.packages = dict(self.random.choice(self.core_images))
        self.set_fleet("core", self.core.get_fleet())
        core.tower_registry, core.min_generation = TowerRegistry(), core.release.head + 1
        return self.get_version("core"), core.publish_learned()

    async def run_steps(self):
        probabilities = {
            self.partition_hubs: 0.7,
            self.move_tower: 0.4,
            self.push_earlier_file: 0.1,
            self.start_push: 0.1,
            self.restore_core: 0.1,
            self.restore_tower: 0.6,
            self.cluster.core.publish_learned: 0.7,
        }
        for _ in range(STEP_COUNT):
            for step, probability in probabilities.items():
                if self.random.random() < probability:
                    self.trace.append((round(self.cluster.loop.time()), step.__name__, step()))
            await asyncio.sleep(self.random.uniform(5, 15))

    async def repair_fleet(self):
        self.cluster.heal_partitions()
        self.frozen_ids.clear()
        for _ in range(2):
            self.start_push()
            await self.pushing
        package = self.core.packages[self.core.get_fleet().get_hub(TOWER_ID).id].select_forwarded(TOWER_ID)
        self.set_fleet(TOWER_ID, decode_fleet(decode_settings(package).fleet))  # As a referral does.


def run_on_moving_fleet(scenario, directory, seed=1):
    """Check that the tower never goes back during `scenario`, and that it follows a release after a repair."""

    async def check_fleet(cluster):
        await add_second_hub(cluster)
        cluster.nodes[BYSTANDER_ID].power_off()
        initial = cluster.network.fleet
        third = Hub("third", tuple(HubMachine(id=node_id, host=node_id) for node_id in THIRD_IDS))
        cluster.network.fleet = replace(
            initial,
            hubs=(*initial.hubs, third),
            towers=tuple(replace(tower, standby_hub="new") for tower in initial.towers),
            distribution=replace(initial.distribution, settings_trial_s=10),
            telemetry=replace(initial.telemetry, report_interval_s=1),
        )
        for node in cluster.nodes.values():
            node.reload_fleet()
        for node_id in THIRD_IDS:
            cluster.network.add_node(node_id, cluster._run_machine)
        await asyncio.sleep(30)
        fleet, numbers = MovingFleet(cluster, directory, seed), []

        def record_event(event):
            if event["event"] == "generation_activated":
                numbers.append(event["generation"])
                fleet.trace.append((round(cluster.loop.time()), "activated", numbers[-1], fleet.get_version(TOWER_ID)))

        cluster.network.log_sink = record_event
        fleet.copy_images()
        delivery = asyncio.create_task(fleet.deliver_settings())
        await scenario(fleet)
        await fleet.repair_fleet()
        await cluster.wait_for_towers(cluster.core.publish_learned(), 120, [TOWER_ID])
        assert not delivery.done(), delivery.exception()
        await cancel_tasks([delivery])
        assert numbers == sorted(numbers), "\n".join(map(str, fleet.trace))

    run_on_cluster(check_fleet, seed)


@pytest.mark.parametrize("seed", SEEDS)
def test_tower_never_goes_back_and_serves_after_a_push(tmp_path, seed):
    run_on_moving_fleet(MovingFleet.run_steps, tmp_path, seed)


@pytest.mark.parametrize("has_core", [False, True])
def test_image_from_a_reverted_move_does_not_resume_at_that_hub(tmp_path, has_core):
    async def restore_image(fleet):
        fleet.start_move("third", False, is_reverted=True)
        await fleet.pushing
        await asyncio.sleep(20)
        assert fleet.tower.context.fleet.get_hub(TOWER_ID).id == "hub"
        await fleet.cluster.advance_generations(1, [TOWER_ID])
        fleet.cluster.partition_nodes(["core"] * (not has_core), THIRD_IDS)
        await asyncio.sleep(10)
        fleet.restore_tower(fleet.tower_images[1])
        await asyncio.sleep(20)

    run_on_moving_fleet(restore_image, tmp_path)


def test_record_of_a_standby_gives_no_bound_once_that_hub_is_the_home_hub(tmp_path):
    async def move_starting_tower(fleet):
        cluster = fleet.cluster
        cluster.partition_nodes([TOWER_ID], NEW_MACHINE_IDS)
        await cluster.advance_generations(1, [TOWER_ID])
        cluster.heal_partitions()
        cluster.partition_nodes([TOWER_ID], MACHINE_IDS)
        cluster.partition_nodes(["core"], NEW_MACHINE_IDS)
        fleet.restore_tower(fleet.tower_images[0])
        await asyncio.sleep(5)
        cluster.partition_nodes([TOWER_ID], NEW_MACHINE_IDS[2:])
        old = fleet.tower.context.fleet
        moved = replace(old.towers[0], hub="new", standby_hub=False, rehome_count=1)
        fleet.set_fleet(TOWER_ID, replace(old, towers=(moved, *old.towers[1:])))
        await asyncio.sleep(20)

    run_on_moving_fleet(move_starting_tower, tmp_path)


def test_tower_whose_move_has_failed_its_trial_activates_nothing_at_an_outdated_hub(tmp_path):
    async def restore_image(fleet):
        cluster, initial = fleet.cluster, fleet.tower.context.fleet
        fleet.frozen_ids.update(MACHINE_IDS)
        fleet.core.reported_versions.update(dict.fromkeys(MACHINE_IDS), **{TOWER_ID: 0})
        fleet.start_move("third", False)
        await fleet.pushing
        await asyncio.sleep(5)
        cluster.partition_nodes([TOWER_ID], (*THIRD_IDS, *NEW_MACHINE_IDS))
        fleet.set_fleet(TOWER_ID, initial)
        fleet.tower.context.has_reverted_move = True
        cluster.core.publish_learned()
        await asyncio.sleep(20)
        cluster.heal_partitions()
        fleet.restore_tower(fleet.tower_images[1])
        await asyncio.sleep(20)

    run_on_moving_fleet(restore_image, tmp_path)


@pytest.mark.parametrize(
    "has_failed",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="its new hub would not know of it")
        ),
    ],
)
def test_tower_takes_a_rollback_at_its_former_hub_after_the_trial_of_its_move(tmp_path, has_failed):
    """Without `has_failed`, the tower has yet to receive the move."""

    async def roll_back(fleet):
        cluster = fleet.cluster
        await cluster.advance_generations(1, [TOWER_ID])
        with mock.patch.object(fleet, "update_tower"):
            fleet.start_move("third", "new")
            await asyncio.sleep(5)
            fleet.tower.context.has_reverted_move = has_failed
            number = cluster.core.roll_back(1)
            await asyncio.sleep(5)
            numbers.extend((cluster.active[TOWER_ID], number))
            fleet.tower.context.has_reverted_move = False
        await fleet.pushing

    numbers = []
    run_on_moving_fleet(roll_back, tmp_path)
    assert numbers[0] == numbers[1]


def test_tower_that_awaits_its_move_takes_a_rollback_at_its_home_hub(tmp_path):
    async def roll_back(fleet):
        cluster = fleet.cluster
        await cluster.advance_generations(1, [TOWER_ID])
        fleet.copy_images()
        with mock.patch.object(fleet, "update_tower"):
            fleet.start_move("third", "new")
            await asyncio.sleep(5)
            await cluster.wait_for_towers(cluster.core.roll_back(1), 5, [TOWER_ID])
            assert fleet.get_version(TOWER_ID) == 0 < fleet.get_version("hub-a")
            cluster.partition_nodes(["core"])
            fleet.restore_tower(fleet.tower_images[1])
            await asyncio.sleep(20)
        cluster.heal_partitions()
        await fleet.pushing

    run_on_moving_fleet(roll_back, tmp_path)


def test_former_standby_that_missed_both_changes_gives_no_bound(tmp_path):
    async def restore_image(fleet):
        cluster = fleet.cluster
        fleet.frozen_ids.update(NEW_MACHINE_IDS)
        fleet.core.reported_versions.update(dict.fromkeys(NEW_MACHINE_IDS))
        fleet.start_move("hub", "third")
        await cluster.wait_until(lambda: fleet.get_version(TOWER_ID), 20)
        cluster.partition_nodes([TOWER_ID], MACHINE_IDS)
        await fleet.pushing
        await cluster.wait_for_towers(cluster.core.publish_learned(), 30, [TOWER_ID])
        cluster.partition_nodes([TOWER_ID], THIRD_IDS)
        fleet.start_move("hub", "new")
        await asyncio.sleep(5)
        cluster.heal_partitions()
        fleet.restore_tower(fleet.tower_images[0])
        await asyncio.sleep(20)

    run_on_moving_fleet(restore_image, tmp_path)
