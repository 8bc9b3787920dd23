"""Seeded sequences of commands, faulty models, failovers and reboots, checked against a reference model.

1. A tower runs an import only if a command that the reference admits has assigned it to that tower.
2. Once it gets requests, a faulty import leaves the towers, whichever hold or shadow run has followed it.
3. The record has the waves as they were resolved, and one tower's wrong labels reject no healthy import.
"""

import asyncio
import random
from dataclasses import dataclass, field

import pytest
from msgspec.structs import replace

from cellcascade.generation.operator_messages import RolloutPlan
from cellcascade.link.rpc import RejectedError
from cellcascade.model.format.tensors import compute_spec_ref
from tests.core.release.scripted_fleet import Behavior, ScriptedFleet
from tests.core.release.test_admission import set_failing_rows
from tests.core.release.test_waves import REGIONS
from tests.core.support import CORE_IDS, SITE_IDS, build_pair, wait_until
from tests.core.virtual_core import run_on_core

TOWER_IDS = {f"t{index}" for index in range(12)}
MISLABELLING_ID, RELABELLED_ID = "t11", "t1"
STEP_COUNT = 14


@dataclass
class Import:
    is_faulty: bool
    skips_validation: bool
    is_idle: bool
    tower_ids: set = field(default_factory=set)
    waves: list = field(default_factory=list)


class Reference:
    def __init__(self, core, seed):
        self.core, self.random = core, random.Random(seed)
        self.imports = {compute_spec_ref(build_pair().tower.spec): Import(False, False, False, TOWER_IDS)}
        self.regions = {tower.id: tower.labels["region"] for tower in core.network.fleet.towers}
        self.manifests = {}
        self.is_paused = self.has_failing_rows = False
        self.fleet = ScriptedFleet(core, self.get_behavior, seed)

    def get_import(self, number):
        self.manifests |= self.core.get_snapshot().manifests  # A core that has just started has none.
        return self.imports[self.manifests[number].tower.spec]

    def get_behavior(self, tower_id, content):
        item, has_wrong_labels = self.get_import(content or 1), tower_id == MISLABELLING_ID and content > 1
        return Behavior(200 * (not item.is_idle), error_share=0.5 * item.is_faulty, log_loss=0.3 + has_wrong_labels)

    def select_towers(self, selector):
        name, _, value = selector.partition("=")
        return {key for key, region in self.regions.items() if value in ("", key if name == "id" else region)}

    def add_wave(self, item, selector):
        added_ids = self.select_towers(selector) - item.tower_ids
        item.tower_ids |= added_ids
        if selector or item.waves:
            item.waves.append((selector or "*", len(added_ids) if selector else None))

    async def run_command(self, call, is_admitted):
        """Return whether the command has committed. It may be refused for reasons that the reference does not model."""
        try:
            await call
        except RejectedError as error:
            assert not (is_admitted and ("trusted rows" in str(error) or "releases are paused" in str(error)))
            return False
        assert is_admitted
        return True

    def passes_trusted_rows(self, item):
        return item.skips_validation or not self.has_failing_rows

    async def publish_import(self):
        selector, pair = f"region={self.random.choice(REGIONS)}", build_pair(len(self.imports))
        plan = self.random.choice([None, RolloutPlan(selector, is_held=True), RolloutPlan(selector, is_shadow=True)])
        item = Import(self.random.random() < 0.35, self.random.random() < 0.3, is_idle=plan is None)
        self.imports[compute_spec_ref(pair.tower.spec)] = item
        call = self.core.client.publish_models(pair, item.skips_validation, plan=plan)
        if await self.run_command(call, self.passes_trusted_rows(item)) and not (plan and plan.is_shadow):
            self.add_wave(item, plan.selector if plan else "")

    async def promote_import(self):
        await self.core.get_leader_id()
        if rollout := (await self.core.client.get_status()).rollout:
            item = self.get_import(rollout.generation)
            selectors = ["", *(f"region={name}" for name in REGIONS), *[f"id={MISLABELLING_ID}"] * bool(item.waves)]
            call = self.core.client.promote_import(selector := self.random.choice(selectors))
            if await self.run_command(call, self.passes_trusted_rows(item) and not self.is_paused):
                self.add_wave(item, selector)

    async def roll_back(self):
        """An operator's rollback to a faulty shadow would stay released, as documented."""
        await self.core.get_leader_id()
        shadow = self.core.get_snapshot().state.release.get_shadow()
        if shadow and not (item := self.get_import(shadow)).is_faulty:
            if await self.run_command(self.core.client.roll_back(shadow), self.passes_trusted_rows(item)):
                item.tower_ids = set(TOWER_IDS)
        elif self.core.get_snapshot().state.release.canary:
            await self.core.client.roll_back()

    async def toggle_pause(self):
        self.is_paused = not self.is_paused
        await self.core.client.set_paused(self.is_paused)

    async def toggle_trusted_rows(self):
        self.has_failing_rows = not self.has_failing_rows
        await (set_failing_rows(self.core) if self.has_failing_rows else self.core.client.set_validation_rows(None))

    async def relabel_tower(self):
        self.regions[RELABELLED_ID] = self.random.choice(REGIONS)
        fleet = self.core.network.fleet
        towers = tuple(replace(tower, labels={"region": self.regions[tower.id]}) for tower in fleet.towers)
        for node in map(self.core.nodes.get, SITE_IDS):
            node.context.fleet = node.pinned_fleet = replace(fleet, towers=towers)

    async def fail_over(self):
        self.core.nodes[await self.core.get_leader_id()].restart()

    async def reboot_core(self):
        for node in map(self.core.nodes.get, CORE_IDS):
            node.power_off()
            node.restart()

    async def start_requests(self):
        for item in self.imports.values():
            item.is_idle = False
        await asyncio.sleep(45)
        await wait_until(lambda: not self.core.get_snapshot().state.interrupted_import)
        release = self.core.get_snapshot().state.release
        assert sum(self.get_import(release.get_target(key)).is_faulty for key in TOWER_IDS) <= 1

    def check_history(self):
        for number, tower_ids in self.fleet.towers_by_generation.items():
            assert tower_ids <= self.get_import(number).tower_ids
        for record in self.core.get_snapshot().state.history:
            item, waves = self.get_import(record.generation), [(w.selector, w.tower_count) for w in record.waves]
            assert item.is_faulty or record.verdict not in ("rejected", "unhealthy"), record.reason
            assert waves == item.waves[: len(waves)]
            assert record.generation != self.core.get_snapshot().state.release.canary or waves == item.waves


@pytest.mark.parametrize("seed", range(8))
@run_on_core(tower_count=len(TOWER_IDS), regions=REGIONS)
async def test_commands_keep_the_invariants(core, seed):
    reference = Reference(core, seed)
    await asyncio.sleep(15)
    weights = {
        reference.publish_import: 6,
        reference.promote_import: 5,
        reference.roll_back: 1,
        reference.toggle_pause: 0.7,
        reference.toggle_trusted_rows: 1,
        reference.relabel_tower: 1,
        reference.fail_over: 1,
        reference.reboot_core: 1,
        reference.start_requests: 1,
    }
    for step in (*reference.random.choices(list(weights), weights.values(), k=STEP_COUNT), reference.start_requests):
        await step()
        await asyncio.sleep(reference.random.choice([0, 1, 8]))
        reference.check_history()
