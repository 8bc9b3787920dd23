"""Polls a tower's two hubs, selects its parent, and adopts the parent's releases."""

import asyncio
import contextlib
from collections.abc import Callable

from msgspec.structs import replace

from cellcascade.config.fleet import Fleet
from cellcascade.generation.chain import list_release_generations
from cellcascade.generation.manifest import Release, Signed
from cellcascade.generation.manifest_store import ManifestStore
from cellcascade.generation.messages import FETCH_RELEASE, POLL_HUB, WATCH_HUB, Activation, HubStatus
from cellcascade.generation.signing import verify_record
from cellcascade.generation.waiting import SYNC_ERRORS, consume_event
from cellcascade.link.budget.buckets import BYTES_PER_S_PER_MBPS
from cellcascade.link.datagram.link_scheduler import MIN_TRANSFER_SHARE
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import RetryLaterError, Transport
from cellcascade.node.context import NodeContext
from cellcascade.node.log import FailureLog
from cellcascade.tower.generations.hedging import call_hedged
from cellcascade.tower.generations.parent import HubState, ParentSelector
from cellcascade.tower.generations.recorder import ActivationRecorder
from cellcascade.tower.generations.state import Phase, TowerGenerationState

MAX_HOLD_S = 1.0
FETCH_TIMEOUT_S = 5.0
OUTAGE_POLL_INTERVAL_S = 5.0
"""Applies to a hub whose outage the transport has detected. The end of the outage starts the next polls at once."""
IDLE_POLL_FACTOR = 3
"""An idle standby is polled this many times less often than the parent."""


class HubPoller:
    def __init__(
        self,
        context: NodeContext,
        transport: Transport,
        keyring: Keyring,
        store: ManifestStore,
        state: TowerGenerationState,
        hubs: ParentSelector,
        recorder: ActivationRecorder,
        on_change: Callable[[bool], None],
    ) -> None:
        """`on_change` is called after each change of `state`, with whether the tower has a new parent."""
        self._context = context
        self._transport = transport
        self._keyring = keyring
        self._store = store
        self._state = state
        self._hubs = hubs
        self._recorder = recorder
        self._on_change = on_change
        self._failures = FailureLog(context.log, "hub_poll_failed")
        self._start_time = 0.0
        self._urgent_lock = asyncio.Lock()
        self._parent_ids: tuple[str, ...] = ()
        self._fleet: Fleet | None = None
        self._placement = self._get_placement()
        """The home hub's ID, and the record key and standby that polls name."""
        self._wake_events: list[asyncio.Event] = []
        self._informed_ids: set[tuple[str, int]] = set()
        """Each machine, with the record key, that has answered a poll of this process with an active generation."""
        self._asking_ids: set[str] = set()
        """The machines whose last status had `needs_manifest`."""
        self._silent_ids: set[str] = set()
        """The machines that did not answer their last poll."""

    async def run(self) -> None:
        self._start_time = asyncio.get_running_loop().time()
        async with asyncio.TaskGroup() as tasks:
            for hub in (self._hubs.home, self._hubs.standby):
                tasks.create_task(self._poll_hub(tasks, hub))

    async def _poll_hub(self, tasks: asyncio.TaskGroup, hub: HubState) -> None:
        """Poll the machines in turn, so that each knows the tower's generations and a stale one delays little.

        A long poll goes only to a machine that answered its last poll, and is not slow. The others are probed in the
        background.
        """
        loop, random = asyncio.get_running_loop(), self._context.random
        woken = self._context.create_fleet_event()
        self._wake_events.append(woken)
        probes: dict[str, asyncio.Task[None]] = {}
        extra_probe_times: dict[str, float] = {}

        async def probe_machine(machine_id: str) -> None:
            was_responsive = hub.is_responsive()
            if await self._poll_machine(hub, machine_id, hold_s=0) and not was_responsive:
                woken.set()

        def start_probe(machine_id: str) -> None:
            if machine_id not in probes or probes[machine_id].done():
                probes[machine_id] = tasks.create_task(probe_machine(machine_id))

        def start_extra_probe(machine_id: str) -> None:
            """At most once in a round of polls, so that a small budget suffices."""
            if loop.time() >= extra_probe_times.get(machine_id, 0):
                extra_probe_times[machine_id] = loop.time() + len(hub.machine_ids) * self._get_interval_s(hub)
                start_probe(machine_id)

        poll_index = random.randrange(1 << 16) - 1
        while True:
            poll_index += 1
            self._update_parent()
            if not hub.machine_ids:
                await consume_event(woken)
                continue
            machine_id = hub.machine_ids[poll_index % len(hub.machine_ids)]
            interval_s = self._context.fleet.distribution.poll_interval_s
            if machine_id not in hub.responsive_ids:
                start_probe(machine_id)
                if not hub.is_responsive() and probes.keys() >= set(hub.machine_ids):
                    await consume_event(woken, self._get_interval_s(hub) / len(hub.machine_ids))
                    if await self._transport.wait_during_outage(machine_id, OUTAGE_POLL_INTERVAL_S):
                        for other_id in hub.machine_ids:
                            start_probe(other_id)
            elif hub.is_slow(machine_id) and self._state.phase is Phase.SERVING and self._needs_long_poll(hub):
                start_extra_probe(machine_id)
            elif not self._needs_long_poll(hub):
                await self._poll_machine(hub, machine_id, hold_s=0)
                await consume_event(woken, self._get_interval_s(hub) * random.uniform(0.9, 1.0))
            else:
                woken.clear()
                start_time, hold_s = loop.time(), min(interval_s, MAX_HOLD_S) * random.uniform(0.9, 1.0)
                if not await self._poll_machine(hub, machine_id, hold_s):
                    for other_id in sorted(hub.responsive_ids):  # The whole hub may be lost.
                        start_probe(other_id)
                elif loop.time() >= start_time + hold_s:
                    for other_id in sorted(hub.responsive_ids - {machine_id}) if self._is_rollback_due(hub) else ():
                        start_extra_probe(other_id)  # With two of them dead, the standby must record the activation.
                    await consume_event(woken, interval_s - MAX_HOLD_S)
                elif self._is_rollback_due(hub):
                    poll_index -= 1  # This machine has just answered. The next one may be dead.

    def _is_rollback_due(self, hub: HubState) -> bool:
        return hub.status is not None and 0 < self._state.get_active() < hub.status.urgent_generation

    def _needs_long_poll(self, hub: HubState) -> bool:
        """A home hub that has lost the core returns its record only in a long poll."""
        return hub is self._hubs.get_parent() or (hub is self._hubs.home and self._state.phase is not Phase.SERVING)

    def _get_interval_s(self, hub: HubState) -> float:
        """Poll the standby at the full rate while it may be needed, or has a machine without a record of the tower."""
        settings, home, key = self._context.fleet.distribution, self._hubs.home, self._recorder.get_record_key()
        is_idle = (
            hub is not home
            and self._state.phase is Phase.SERVING
            and home.can_record()
            and home.has_core_contact(settings)
            and not (hub.status and hub.is_responsive() and hub.status.urgent_generation)
            and all((machine_id, key) in self._informed_ids for machine_id in hub.responsive_ids)
        )
        return settings.poll_interval_s * (IDLE_POLL_FACTOR if is_idle else 1)

    def _get_placement(self) -> tuple[str, Activation]:
        return self._context.fleet.get_hub(self._context.node_id).id, self._recorder.build_activation(0)

    def _apply_fleet(self, fleet: Fleet) -> None:
        entries = fleet.get_hub(self._context.node_id), fleet.get_standby_hub(self._context.node_id)
        self._hubs.set_machines(*(tuple(machine.id for machine in hub.machines) if hub else () for hub in entries))
        if (placement := self._get_placement()) != self._placement:
            self._placement = placement
            self._state.handle_placement_change()
        self._fleet = fleet

    def _update_parent(self) -> None:
        context, hubs = self._context, self._hubs
        if context.fleet is not self._fleet:
            self._apply_fleet(context.fleet)
        now_s, reason = asyncio.get_running_loop().time(), hubs.reason
        hubs.update_parent(now_s, context.fleet.distribution, self._recorder.needs_two_machines())
        context.is_parent_standby = hubs.reason is not None
        context.is_parent_responsive = hubs.get_parent().is_responsive()
        context.metrics["is_parent_standby"] = context.is_parent_standby
        if (parent := hubs.get_parent()).machine_ids == self._parent_ids:
            return
        if self._parent_ids and (reason or hubs.reason):
            context.log.emit_event("parent_changed", hub=context.get_parent_hub().id, reason=hubs.reason)
        self._parent_ids = parent.machine_ids
        self._state.handle_parent_status(parent.status)
        self._on_change(True)
        for event in self._wake_events:
            event.set()

    async def _poll_machine(self, hub: HubState, machine_id: str, hold_s: float) -> bool:
        """Return False after a failure. Until its first activation, the tower takes releases from both hubs."""
        context, state, loop = self._context, self._state, asyncio.get_running_loop()
        await self._recorder.save_move_count(can_decrease=state.phase is Phase.SERVING)
        uptime_s = loop.time() - self._start_time
        takes_release = hub is self._hubs.get_parent() or state.phase is not Phase.SERVING
        activation, placement = self._recorder.build_activation(state.get_active()), self._get_placement()
        poll = state.build_poll(activation, hold_s, takes_release, sends_manifest=machine_id in self._asking_ids)
        timeout_s = hold_s + context.fleet.distribution.poll_timeout_s
        status, due_time = None, loop.time() + hold_s
        # A machine that keeps making progress never times out, and its long poll would hide a rollback meanwhile.
        can_abandon = hold_s > 0 and state.phase is Phase.SERVING and len(hub.responsive_ids) > 1
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_s + hub.get_hedge_delay_s() if can_abandon else None):
                    method = WATCH_HUB if hold_s else POLL_HUB
                    status = await self._transport.call_method(machine_id, method, poll, timeout_s)
            hub.record_poll_delay(machine_id, loop.time() - due_time)
            if status is None:
                return True
            if self._defer_adoption(hub, machine_id, status):
                return True
            if status.is_release_deferred:
                poll = replace(poll, hold_ms=0, defers_large_release=False)
                status = await self._transport.call_method(machine_id, FETCH_RELEASE, poll, FETCH_TIMEOUT_S)
            (self._asking_ids.add if status.needs_manifest else self._asking_ids.discard)(machine_id)
            context.settings_offers[machine_id] = status.settings_version
            if status.release and takes_release:
                await self._adopt_release(hub, machine_id, status.release, is_urgent=bool(status.urgent_generation))
        except SYNC_ERRORS as error:
            if status is None:
                hub.record_poll_delay(machine_id, loop.time() - due_time)
                self._silent_ids.add(machine_id)
                context.settings_offers.pop(machine_id, None)
            hub.responsive_ids.discard(machine_id)
            hub.unreachable_ids.add(machine_id)
            if hub is self._hubs.home and hub.unreachable_ids.issuperset(hub.machine_ids):
                self._failures.record_failure(error)
            self._update_parent()
            return False
        if machine_id not in hub.machine_ids:  # The settings have changed during the poll.
            return False
        if hub is self._hubs.home:
            self._failures.record_success()
        if poll.active:
            self._informed_ids.add((machine_id, poll.rehome_count))
        hub.responsive_ids.add(machine_id)
        hub.unreachable_ids.discard(machine_id)
        await self._handle_status(hub, machine_id, status, uptime_s, placement)
        return True

    def _defer_adoption(self, hub: HubState, machine_id: str, status: HubStatus) -> bool:
        """Return whether `machine_id` is back with a new release, which the parent's next long poll then adopts.

        After an outage of the link, the probes of all machines would otherwise fetch the same manifests, and meanwhile
        the hub would count as unreachable.
        """
        was_silent = machine_id in self._silent_ids
        self._silent_ids.discard(machine_id)
        has_release = status.release is not None or status.is_release_deferred
        if not (was_silent and has_release and self._state.phase is Phase.SERVING and machine_id in hub.machine_ids):
            return False
        hub.responsive_ids.add(machine_id)
        hub.unreachable_ids.discard(machine_id)
        self._update_parent()
        return True

    async def _handle_status(
        self, hub: HubState, machine_id: str, status: HubStatus, uptime_s: float, placement: tuple[str, Activation]
    ) -> None:
        state = self._state
        with contextlib.suppress(*SYNC_ERRORS):  # First, because the status starts a download, which deletes models.
            numbers = state.list_unrecorded_generations(status.available)
            await self._store.fetch_manifests(self._transport, machine_id, numbers)
        if state.phase is Phase.SERVING and hub.is_status_outdated(machine_id, status):
            return
        hub.status = status
        self._update_parent()
        if placement == self._placement:  # Otherwise the settings have changed since the poll was sent.
            home_ids, standby_ids = self._hubs.home.machine_ids, self._hubs.standby.machine_ids
            state.update_bound(machine_id, status, uptime_s, home_ids, standby_ids)
        if is_parent := hub is self._hubs.get_parent():
            state.handle_parent_status(status)
            await self._fetch_interim_manifests(machine_id)
        if is_parent or state.phase is not Phase.SERVING:
            self._on_change(False)

    async def _fetch_interim_manifests(self, machine_id: str) -> None:
        release, numbers = self._state.release, self._state.list_interim_candidates()
        if (
            release
            and numbers
            and release.released - numbers[-1] < self._context.fleet.distribution.retained_patch_count
        ):
            with contextlib.suppress(*SYNC_ERRORS):
                await self._store.fetch_manifests(self._transport, machine_id, range(numbers[-1], release.released))

    async def _adopt_release(self, hub: HubState, machine_id: str, signed: Signed, is_urgent: bool) -> None:
        release = verify_record(signed, Release, self._keyring)
        numbers = list_release_generations(release)
        numbers += filter(None, [release.get_tower_shadow(self._context.node_id)])
        if is_urgent and self._state.phase is Phase.SERVING:
            async with self._urgent_lock:  # Each machine's poll returns the release, and the budget may be small.
                if not self._store.manifests.keys() >= set(numbers):
                    await self._fetch_urgent_manifests(hub, machine_id, numbers)
        await self._store.fetch_manifests(self._transport, machine_id, numbers)
        if (target := release.get_target(self._context.node_id)) not in self._store.manifests:
            raise RetryLaterError(f"{machine_id} did not return the manifest of generation {target}")
        self._state.handle_release(release)

    async def _fetch_urgent_manifests(self, hub: HubState, source_id: str, numbers: list[int]) -> None:
        """Hedge the read from `source_id` once the link could have carried a manifest at its lowest share."""

        async def fetch_from_machine(machine_id: str) -> bool:
            with contextlib.suppress(*SYNC_ERRORS):
                await self._store.fetch_manifests(self._transport, machine_id, numbers)
            return self._store.manifests.keys() >= set(numbers)

        size_bytes = max((len(signed.body) for signed in self._store.signed_manifests.values()), default=0)
        rate_bytes_per_s = self._context.fleet.get_tower_budget_mbps(self._context.node_id) * BYTES_PER_S_PER_MBPS
        delay_s = hub.get_hedge_delay_s() + size_bytes / (MIN_TRANSFER_SHARE * rate_bytes_per_s)
        machine_ids = dict.fromkeys([source_id, *filter(hub.responsive_ids.__contains__, hub.machine_ids)])
        await call_hedged(sorted(machine_ids, key=hub.is_slow), fetch_from_machine, delay_s)
