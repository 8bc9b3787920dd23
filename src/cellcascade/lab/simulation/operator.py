"""The operator's commands during the faults. The operator interrupts each after two periods, and ignores its errors."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import TypeVar

from cellcascade.admin.backup import restore_backup, write_backup
from cellcascade.admin.core_client import DEFAULT_TIMEOUT_S, CoreClient
from cellcascade.errors import InputError
from cellcascade.generation.commands import get_command_sequence
from cellcascade.generation.manifest import Release
from cellcascade.generation.operator_messages import LIST_GENERATIONS, GenerationQuery
from cellcascade.generation.recovery_messages import EXCLUDE_HUBS, Exclusion
from cellcascade.generation.signing import decode_signed, verify_record
from cellcascade.hub.generations.release_tracker import RELEASE_FILE
from cellcascade.lab.simulation import command_checker as subjects
from cellcascade.lab.simulation.command_checker import Command, CommandChecker, Observation
from cellcascade.lab.simulation.daemons import KEYRING
from cellcascade.lab.simulation.disk import VirtualDisk
from cellcascade.lab.simulation.history import SimulatedArchive
from cellcascade.lab.simulation.network import VirtualNetwork, VirtualNode
from cellcascade.lab.simulation.workload import create_model_pair
from cellcascade.link.rpc import CallError

OPERATOR_ID = "operator"
ResultT = TypeVar("ResultT")


class SimulatedOperator:
    def __init__(self, network: VirtualNetwork, checker: CommandChecker) -> None:
        self._network = network
        self._checker = checker
        self._random = network.loop.random
        self._node = network.add_node(OPERATOR_ID, lambda node: asyncio.sleep(0))
        self._client = CoreClient(network.fleet, self._node, timeout_s=1)
        self._backups: list[VirtualDisk] = []
        self._excluded_hub_ids: set[str] = set()
        self.named_rollbacks: list[tuple[int, float]] = []
        """The generation and the time of each `rollback --to`."""

    async def read_release(self) -> Release | None:
        """Return the release of a core that accepts commands, or None."""
        status = await self._call_core(self._client.get_status())
        return status.release if status and not status.suspension else None

    async def observe_core(self) -> Observation | None:
        start_s = self._network.loop.time()
        if (release := await self.read_release()) is None:
            return None
        if not release.released:
            return Observation(start_s, release, 0)
        listing = await self._call_core(
            self._client.call_leader(LIST_GENERATIONS, GenerationQuery(release.released, 1))
        )
        manifests = [item.manifest for item in listing.generations] if listing else []
        return next(
            (Observation(start_s, release, item.lineage) for item in manifests if item.number == release.released), None
        )

    async def can_push(self) -> bool:
        return await self.read_release() is not None

    async def can_remove_hub(self, hub_id: str) -> bool:
        with contextlib.suppress(CallError):
            await self._client.confirm_removal([hub_id])
            return True
        return False

    async def run_random_command(self) -> None:
        commands = (self._roll_back, self._publish_models, self._toggle_pin, self._toggle_pause, self._revoke_key)
        await self._random.choices(commands, (5, 2, 2, 1, 1))[0]()

    async def set_paused(self, is_paused: bool) -> None:
        await self.run_command(subjects.PAUSE, is_paused, lambda client: client.set_paused(is_paused))

    async def exclude_hubs(self, hub_ids: list[str]) -> None:
        self._excluded_hub_ids.update(hub_ids)
        exclusion = Exclusion(hub_ids)

        async def send_exclusion(client: CoreClient) -> None:
            await client.call_leader(EXCLUDE_HUBS, exclusion)

        await self.run_command(subjects.EXCLUSION, True, send_exclusion)

    def handle_hub_loss(self, hub_id: str) -> None:
        self._checker.record_hub_loss(hub_id)
        if hub_id in self._excluded_hub_ids:
            self._checker.waive_excluded_commands()

    async def back_up_core(self) -> None:
        with contextlib.suppress(CallError):
            await write_backup(self._client, disk := VirtualDisk())
            self._backups.append(disk)

    async def restore_backup(self) -> None:
        """Restore one of the last backups, and perhaps release one of its generations."""
        if self._backups:
            numbers = await self._call_core(restore_backup(self._client, self._random.choice(self._backups[-3:])))
            if numbers and self._random.random() < 0.5:
                self.named_rollbacks.append((number := self._random.choice(numbers), self._network.loop.time()))
                await self._roll_back(number)

    async def _roll_back(self, to: int | None = None) -> None:
        await self.run_command(subjects.MODELS, 0, lambda client: client.roll_back(to))

    async def _publish_models(self) -> None:
        """Import a pair of another shape. It must stay released if it has no trial."""
        pair, skip_canary = create_model_pair(hidden_width=self._random.randint(8, 40)), self._random.random() < 0.5

        async def publish_pair(client: CoreClient) -> int:
            number = await client.publish_models(pair, skip_validation=True, skip_canary=skip_canary)
            return number if skip_canary else 0

        await self.run_command(subjects.MODELS, 0, publish_pair)

    async def _toggle_pin(self) -> None:
        if release := await self.read_release():
            number = self._random.choice((release.released, *release.pinned))
            is_pinned, subject = number not in release.pinned, subjects.format_pin_subject(number)
            await self.run_command(subject, is_pinned, lambda client: client.set_pinned(number, is_pinned))

    async def _toggle_pause(self) -> None:
        if release := await self.read_release():
            await self.set_paused(not release.paused)

    async def _revoke_key(self) -> None:
        """No settings service runs, so only the version of the revocations reaches the core's processes."""
        version = len(self._checker.commands[subjects.REVOCATIONS]) + 1
        for core_id in self._network.fleet.cores_by_id:
            self._network.nodes[core_id].context.revocations_version = version
        await self.run_command(subjects.REVOCATIONS, version, lambda client: client.confirm_revocations(version))

    async def run_command(self, subject: str, value: int, run: Callable[[CoreClient], Awaitable[int | None]]) -> None:
        """Record the command for the checker. A generation that `run` returns replaces `value`."""
        loop, node = self._network.loop, VirtualNode(self._network, OPERATOR_ID, lambda node: asyncio.sleep(0))
        timeout_s = min(self._get_period_s(), DEFAULT_TIMEOUT_S)
        self._checker.commands[subject].append(command := Command(value, node, loop.time()))

        async def run_until_confirmed() -> None:
            command.value = await run(CoreClient(self._network.fleet, node, timeout_s=timeout_s)) or value
            command.confirmed_s = loop.time()
            command.hub_ids = self._find_storing_hubs(subject, command.value)

        await self._call_core(run_until_confirmed())

    def _find_storing_hubs(self, subject: str, value: int) -> set[str]:
        """Return the hubs of which two machines store the newest command on `subject`, and have loaded its models."""
        fleet, nodes = self._network.fleet, self._network.nodes
        if (state := SimulatedArchive(nodes).read_state(fleet)) is None:
            return set()
        stored_subject = subjects.MODELS if subject.startswith(subjects.WAVES) else subject
        counts, sequence = Counter[str](), get_command_sequence(state.release, stored_subject)
        for machine_id in fleet.machines_by_id:
            with contextlib.suppress(KeyError, InputError):
                release = verify_record(decode_signed(nodes[machine_id].disk.files[RELEASE_FILE]), Release, KEYRING)
                has_models = subject != subjects.MODELS or nodes[machine_id].context.metrics["generation"] == value
                if has_models and get_command_sequence(release, stored_subject) == sequence:
                    counts[fleet.get_hub(machine_id).id] += 1
        return {hub_id for hub_id, count in counts.items() if count >= 2}

    async def _call_core(self, call: Awaitable[ResultT]) -> ResultT | None:
        with contextlib.suppress(CallError, InputError, TimeoutError):
            async with asyncio.timeout(2 * self._get_period_s()):
                return await call
        return None

    def _get_period_s(self) -> float:
        return self._network.fleet.release.generation_period_s
