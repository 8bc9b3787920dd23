"""An operator who holds, promotes and shadows imports during the faults, and the check of who has run them."""

import asyncio
from random import Random

from cellcascade.admin.core_client import CoreClient
from cellcascade.generation.operator_messages import RolloutPlan
from cellcascade.generation.rollout import Rollout
from cellcascade.lab.simulation import command_checker as subjects
from cellcascade.lab.simulation.checker import SimulationChecker
from cellcascade.lab.simulation.network import VirtualNetwork
from cellcascade.lab.simulation.operator import SimulatedOperator
from cellcascade.lab.simulation.workload import create_model_pair
from cellcascade.model.format.tensors import decode_spec

FIRST_HIDDEN_WIDTH = 41
"""Above those of the other imports. Each import here has its own, so a parameter count identifies its descendants."""


class RolloutOperator:
    def __init__(
        self, network: VirtualNetwork, operator: SimulatedOperator, checker: SimulationChecker, random: Random
    ) -> None:
        self._network = network
        self._operator = operator
        self._checker = checker
        self._random = random
        self._tower_ids = list(network.fleet.towers_by_id)
        self._permission_times_s: dict[int, dict[str, float]] = {}
        """By parameter count and tower, when the operator first sent a command that lets the tower run the model."""

    async def run(self) -> None:
        while True:
            await asyncio.sleep(self._random.uniform(0, self._network.fleet.release.generation_period_s))
            if (release := await self._operator.read_release()) is None:
                continue
            rollout = release.rollout
            if rollout is None or not (rollout.is_held or rollout.is_shadow):
                await self._publish_models()
            elif self._random.random() < 0.1:
                await self._operator.run_command(
                    subjects.MODELS, 0, CoreClient.end_shadow_run if rollout.is_shadow else CoreClient.roll_back
                )
            elif self._random.random() < 0.5:
                await self._promote_import(rollout, self._draw_towers() if self._random.random() < 0.6 else [])

    async def end_holds(self) -> None:
        """After the faults, let learning continue."""
        while True:
            if (release := await self._operator.read_release()) and release.rollout and release.rollout.is_held:
                await self._promote_import(release.rollout, [])
            await asyncio.sleep(self._network.fleet.distribution.poll_interval_s)

    def check_activations(self) -> None:
        for number, time_s in self._operator.named_rollbacks:
            if number in self._checker.archive.manifests:
                self._permit_towers(self._count_parameters(number), self._tower_ids, time_s)
        for tower_id, number, time_s in self._checker.activations:
            times_s = self._permission_times_s.get(self._count_parameters(number))
            if times_s is not None and time_s < times_s.get(tower_id, float("inf")):
                message = f"{tower_id} ran generation {number} at {time_s:.3f} s, and no command had selected it"
                self._checker.violations.add_violation("held_import", message)

    def _draw_towers(self) -> list[str]:
        return self._random.sample(self._tower_ids, self._random.randint(1, min(2, len(self._tower_ids) - 1)))

    def _count_parameters(self, number: int) -> int:
        archive = self._checker.archive
        return decode_spec(archive.read_blob(archive.manifests[number].tower.spec)).parameter_count

    def _permit_towers(self, parameter_count: int, tower_ids: list[str], time_s: float) -> None:
        if (times_s := self._permission_times_s.get(parameter_count)) is not None:
            times_s.update({key: min(times_s.get(key, time_s), time_s) for key in tower_ids})

    async def _publish_models(self) -> None:
        pair, tower_ids = create_model_pair(FIRST_HIDDEN_WIDTH + len(self._permission_times_s)), self._draw_towers()
        is_shadow, parameter_count = self._random.random() < 0.3, pair.tower.spec.parameter_count
        self._permission_times_s[parameter_count] = {}
        self._permit_towers(parameter_count, [] if is_shadow else tower_ids, self._network.loop.time())
        plan = RolloutPlan(f"id={','.join(tower_ids)}", is_held=not is_shadow, is_shadow=is_shadow)

        async def publish_pair(client: CoreClient) -> None:
            await client.publish_models(pair, skip_validation=True, plan=plan)

        await self._operator.run_command(subjects.MODELS, 0, publish_pair)

    async def _promote_import(self, rollout: Rollout, tower_ids: list[str]) -> None:
        """Without `tower_ids`, complete the rollout."""
        if self._checker.read_head() is None or rollout.generation not in self._checker.archive.manifests:
            return
        parameter_count = self._count_parameters(rollout.generation)
        self._permit_towers(parameter_count, tower_ids or self._tower_ids, self._network.loop.time())
        selector = f"id={','.join(tower_ids)}" if tower_ids else ""

        async def promote(client: CoreClient) -> None:
            await client.promote_import(selector, first_generation=rollout.first_generation)

        subject = subjects.format_waves_subject(rollout.first_generation)
        await self._operator.run_command(subject, len(rollout.waves) + 1, promote)
