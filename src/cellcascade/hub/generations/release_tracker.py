"""Learns the current release from the core and from the hub's other machines."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Callable

import msgspec

from cellcascade.delta.records import MAX_STALENESS
from cellcascade.errors import InputError
from cellcascade.generation.chain import list_release_generations
from cellcascade.generation.jumps import list_admissible_bases
from cellcascade.generation.manifest import Release, Signed
from cellcascade.generation.manifest_store import ManifestStore
from cellcascade.generation.messages import (
    CORE_WATCH_S,
    POLL_CORE,
    POLL_MACHINE,
    WATCH_CORE,
    CorePoll,
    MachinePoll,
    MachineStatus,
)
from cellcascade.generation.quorum import decode_release
from cellcascade.generation.signing import decode_signed, verify_record
from cellcascade.generation.waiting import SYNC_ERRORS, consume_event
from cellcascade.hub.generations.register import Holdings
from cellcascade.hub.generations.state import PEER_COUNT, HubGenerationState
from cellcascade.hub.generations.tower_witness import TowerWitness
from cellcascade.hub.topology import check_hub_member, list_peer_ids
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import CallError, Peer, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.node.intervals import sleep_interval
from cellcascade.node.log import FailureLog
from cellcascade.node.notifier import Notifier
from cellcascade.node.site_tasks import run_for_each_site
from cellcascade.storage.watermarked_file import Freshness

RELEASE_FILE = "release"
MAX_PENDING_POLLS_PER_SITE = 2
WATCH_RETRY_S = 5.0
PEER_RELEASE_WAIT_S = 0.25


class ReleaseTracker:
    """Writes the release and the peers' statuses to `state`, and calls `on_release` after each newer release."""

    def __init__(
        self,
        context: NodeContext,
        transport: Transport,
        router: Router,
        keyring: Keyring,
        store: ManifestStore,
        state: HubGenerationState,
        on_release: Callable[[], None],
    ) -> None:
        self._context = context
        self._transport = transport
        self._keyring = keyring
        self._store = store
        self._state = state
        self._on_release = on_release
        self.state_changed = Notifier()
        self.witness = TowerWitness(store, keyring)
        self._core_poll_requested = context.create_fleet_event()
        self._change_count = 0
        self._poll_requests = [context.create_fleet_event() for _ in range(PEER_COUNT)]
        self._file_lock = asyncio.Lock()
        self._saved_release: Signed | None = None
        self._saved_sequence = 0
        self._initial_release: tuple[Release, Signed] | None = None
        """The release on the disk at the start. Without its manifests it is not adopted, but still reported."""
        self._preferred_site_id = context.random.choice(context.fleet.site_ids)
        self._pending_poll_counts: Counter[str] = Counter()
        self._core_failures = FailureLog(context.log, "core_poll_failed")
        router.add_handler(POLL_MACHINE, self._handle_machine_poll)

    async def restore_release(self) -> None:
        """Load the stored release. It may be old, so the machine does not count as caught up.

        While it is unreadable, wait until both peers have one: a recovering core would take no release for a new fleet.
        If only manifests are unreadable, one peer or site is sufficient.
        """
        start_time = asyncio.get_running_loop().time()
        while problem := await self._load_release():
            if await self._complete_stored_release() or await self._copy_release_from_peers(start_time):
                break
            self._context.set_condition("release_unreadable", f"waiting for the disk or for a copy: {problem}")
            await sleep_interval(lambda: self._context.fleet.distribution.poll_interval_s)
        self._context.set_condition("release_unreadable", None)
        self._state.start_time = asyncio.get_running_loop().time()

    async def _load_release(self) -> str | None:
        """Return the read error that hides the stored release, if any."""
        try:
            await self._store.load_manifests()
            self._initial_release = await self._read_release_file()
            self._set_release(*self._initial_release)
        except (FileNotFoundError, InputError):
            return None
        except SYNC_ERRORS as error:
            return str(error) if isinstance(error, OSError) or self._store.unreadable_names else None
        return None

    async def _read_release_file(self) -> tuple[Release, Signed]:
        signed = decode_signed(await asyncio.to_thread(self._context.disk.read_file, RELEASE_FILE))
        return verify_record(signed, Release, self._keyring), signed

    async def _fetch_peer_status(self, peer_id: str) -> MachineStatus:
        poll, timeout_s = MachinePoll(has_changed=False), self._context.fleet.distribution.poll_timeout_s
        return await self._transport.call_method(peer_id, POLL_MACHINE, poll, timeout_s)

    async def _complete_stored_release(self) -> bool:
        """Adopt the stored release with the manifests of any peer or site, and return whether that succeeded.

        A peer may have pruned those manifests, so its own release is adopted instead if it is newer.
        """
        try:
            release, stored = await self._read_release_file()
        except SYNC_ERRORS:
            return False
        peer_ids = list_peer_ids(self._context)
        for source_id in (*peer_ids, *self._context.fleet.site_ids):
            with contextlib.suppress(*SYNC_ERRORS):
                offered = (await self._fetch_peer_status(source_id)).release if source_id in peer_ids else None
                is_newer = offered and verify_record(offered, Release, self._keyring).sequence > release.sequence
                await self._adopt_release(source_id, offered if is_newer else stored)
                return True
        return False

    async def _copy_release_from_peers(self, start_time: float) -> bool:
        """Adopt the peers' newest release if both have one, and return whether that succeeded.

        The core must have confirmed one since `start_time`: a peer may have an old disk while the other one lags.
        """
        elapsed_s = asyncio.get_running_loop().time() - start_time
        with contextlib.suppress(*SYNC_ERRORS):
            statuses = {peer_id: await self._fetch_peer_status(peer_id) for peer_id in list_peer_ids(self._context)}
            is_confirmed = any(status.core_contact_age_s <= elapsed_s for status in statuses.values())
            if is_confirmed and all(status.release for status in statuses.values()):
                for peer_id, status in statuses.items():
                    await self._adopt_release(peer_id, status.release)
                return True
        return False

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._poll_core())
            tasks.create_task(run_for_each_site(self._context, self._watch_site))
            for peer_index in range(PEER_COUNT):
                tasks.create_task(self._poll_peer(peer_index))

    def get_holdings(self) -> Holdings:
        release, signed = self._get_newest_release()
        if release and signed == self._saved_release and not self._store.unsaved_numbers:
            self._saved_sequence = release.sequence
        return Holdings(signed, self._saved_sequence, tuple(self._state.stored), self.witness.get_number(release))

    def notify_peers(self) -> None:
        """Make the peers read this machine's status now instead of at their next interval."""
        self._change_count += 1
        self.state_changed.notify_waiters()
        for event in self._poll_requests:
            event.set()

    async def _handle_machine_poll(self, peer: Peer, poll: MachinePoll) -> MachineStatus:
        check_hub_member(self._context, peer)
        if poll.has_changed:
            self._poll_requests[list_peer_ids(self._context).index(peer.node_id)].set()
        return self._state.build_status(asyncio.get_running_loop().time())

    async def _poll_core(self) -> None:
        """A slow poll continues in the background: cancelling it would cost a busy site another TLS handshake."""
        async with asyncio.TaskGroup() as polls:
            while True:
                settings = self._context.fleet.distribution
                for site_id in sorted(self._context.fleet.site_ids, key=self._preferred_site_id.__ne__):
                    if self._pending_poll_counts[site_id] >= MAX_PENDING_POLLS_PER_SITE:
                        continue
                    poll = polls.create_task(self._poll_site(site_id))
                    # The site confirms its state with a quorum, which takes a second round trip.
                    await asyncio.wait([poll], timeout=2 * settings.poll_timeout_s)
                    if poll.done() and poll.result():
                        break
                else:
                    self._state.has_core_link = False
                interval_s = silence_s = settings.poll_interval_s * self._context.random.uniform(0.9, 1.0)
                while not await consume_event(self._core_poll_requested, interval_s):
                    if not self._state.can_omit_core_poll(silence_s := silence_s + interval_s):
                        break

    async def _watch_site(self, site_id: str) -> None:
        """Poll `site_id` as soon as it has a newer release. The leading site has it first."""
        sequence = 0
        while True:
            sequence = max(sequence, self._state.release.sequence if self._state.release else 0)
            with contextlib.suppress(CallError):
                if self._state.has_core_link:
                    newest = await self._transport.call_method(site_id, WATCH_CORE, sequence, 1.1 * CORE_WATCH_S)
                    if newest > sequence:
                        sequence, self._preferred_site_id = newest, site_id
                        await self._request_release(site_id, newest)
                    continue
            await asyncio.sleep(WATCH_RETRY_S if self._state.has_core_link else 1.0)

    async def _request_release(self, site_id: str, sequence: int) -> None:
        """In a large fleet, first wait for the peer that polls for the hub. A poll of a dead site delays nothing."""

        def has_release() -> bool:
            return self._state.release is not None and self._state.release.sequence >= sequence

        if self._state.can_omit_core_poll(self._context.fleet.distribution.poll_interval_s):
            await self.state_changed.wait_until(has_release, PEER_RELEASE_WAIT_S)
        if not has_release() and self._pending_poll_counts[site_id] < MAX_PENDING_POLLS_PER_SITE:
            await self._poll_site(site_id)
        if not has_release():
            self._core_poll_requested.set()

    async def _poll_site(self, site_id: str) -> bool:
        """Return whether `site_id` confirmed the current release."""
        self._pending_poll_counts[site_id] += 1
        try:
            await self._read_site_release(site_id)
        except SYNC_ERRORS as error:
            self._core_failures.record_failure(error, site=site_id)
            if isinstance(error, InputError):
                self._context.set_condition("release_refused", f"{site_id}: {error}")
            if isinstance(error, RetryLaterError):  # It answers, so it will be the first to recover.
                self._preferred_site_id = site_id
            return False
        finally:
            self._pending_poll_counts[site_id] -= 1
        self._core_failures.record_success()
        self._context.set_condition("release_refused", None)
        self._preferred_site_id = site_id
        return True

    async def _read_site_release(self, site_id: str) -> None:
        await self._store.retry_unsaved_manifests()  # An operator's command waits until it is durable.
        if self._state.signed_release != self._saved_release:
            await self._save_release()
        poll_time, (known_release, signed) = asyncio.get_running_loop().time(), self._get_newest_release()
        stored, newest = max(self._state.stored, default=0), max(self._store.manifests, default=0)
        unix_time_s, version = self._context.get_unix_time_s(), self._context.revocations_version
        is_saved = signed == self._saved_release and not self._store.unsaved_numbers
        freshness = self._get_release_freshness()
        for registered in self._state.list_registered_releases()[:1]:  # A replaced core learns of its successor.
            if known_release and decode_release(registered).min_generation > known_release.min_generation:
                signed = registered
        poll = CorePoll(signed, stored, newest, unix_time_s, is_saved, version, tuple(self._state.stored), freshness)
        timeout_s = 8 * self._context.fleet.distribution.poll_timeout_s
        response = await self._transport.call_method(site_id, POLL_CORE, poll, timeout_s)
        if response.unconfirmed_sequence is not None:
            raise RetryLaterError(f"{site_id} is comparing its state with the hubs")
        self._state.has_core_link, self._state.max_poll_interval_s = True, response.max_poll_interval_s
        if response.core_time:
            self._context.core_clock = response.core_time, asyncio.get_running_loop().time()
        release = await self._adopt_release(site_id, response.release)
        if known_release and (release is None or release.sequence < known_release.sequence):
            raise RetryLaterError(f"{site_id} is behind release {known_release.sequence}, which this machine holds")
        self._state.handle_core_contact(poll_time)
        if response.max_poll_interval_s > self._context.fleet.distribution.poll_interval_s:
            self.notify_peers()  # They omit their own polls.

    async def _poll_peer(self, peer_index: int) -> None:
        loop = asyncio.get_running_loop()
        notified_change_count = -1
        while True:
            peer_id = list_peer_ids(self._context)[peer_index]
            settings = self._context.fleet.distribution
            poll_time = loop.time()
            self._state.update_lag(poll_time, settings.load_timeout_s)
            poll = MachinePoll(has_changed=notified_change_count != self._change_count)
            notified_change_count = self._change_count
            try:
                status = await self._transport.call_method(peer_id, POLL_MACHINE, poll, settings.poll_timeout_s)
                await self._adopt_release(peer_id, status.release)
                self._state.handle_peer_status(peer_id, status, poll_time)
            except SYNC_ERRORS:
                self._state.peers.pop(peer_id, None)
            self.state_changed.notify_waiters()
            await consume_event(self._poll_requests[peer_index], settings.poll_interval_s)
            if peer_id not in list_peer_ids(self._context):
                self._state.peers.pop(peer_id, None)

    async def _adopt_release(self, source_id: str, signed: Signed | None) -> Release | None:
        """Verify and return the release in `signed`. If it is newer, first adopt it together with its manifests."""
        if signed is None:
            return None
        if signed == self._state.signed_release:
            return self._state.release
        release = verify_record(signed, Release, self._keyring)
        if self._is_newer(release):
            first = max(1, release.head - self._context.fleet.distribution.retained_patch_count + 1)
            numbers = [*range(first, release.head + 1), *list_release_generations(release)]
            numbers += filter(None, [release.get_shadow()])
            requested: set[int] = set()
            # The manifest of a group's last fold names the generation before the group.
            while missing := {*numbers, *self._list_admissible_bases(release)} - requested:
                await self._store.fetch_manifests(self._transport, source_id, missing)
                requested |= missing
            if self._set_release(release, signed):
                await self._save_release()
                if not self._state.max_poll_interval_s:  # A core of 0.4.3 confirms commands by the polls.
                    self._core_poll_requested.set()
        return release

    def _list_admissible_bases(self, release: Release) -> list[int]:
        return list_admissible_bases(release.head, release.jumps, self._store.manifests)

    def _get_newest_release(self) -> tuple[Release | None, Signed | None]:
        if self._initial_release and self._is_newer(self._initial_release[0]):
            return self._initial_release
        return self._state.release, self._state.signed_release

    def _get_release_freshness(self) -> Freshness:
        if self._state.has_recovered_release():
            return Freshness.CURRENT
        return Freshness.UNKNOWN if self._initial_release else Freshness.OUTDATED

    def _is_newer(self, release: Release) -> bool:
        return self._state.release is None or release.sequence > self._state.release.sequence

    def _set_release(self, release: Release, signed: Signed) -> bool:
        if not self._is_newer(release):
            return False
        # Delta admission must see every rollback that follows an admissible base generation.
        # Numbers below the oldest manifest may not exist, because a recovered core skips numbers.
        oldest = min(self._store.manifests.keys() & range(release.head - MAX_STALENESS, release.head) | {release.head})
        required = {*range(oldest, release.head + 1), release.released, release.canary}
        if missing := sorted(number for number in required if number and number not in self._store.manifests):
            raise RetryLaterError(f"release {release.sequence} needs the manifests of generations {missing}")
        previous = self._state.release
        self._state.release, self._state.signed_release = release, signed
        if previous is None or release.head > previous.head:
            self._context.log.emit_event("head_learned", generation=release.head)
        self._on_release()
        self.notify_peers()
        return True

    async def _save_release(self) -> None:
        async with self._file_lock:
            if (signed := self._state.signed_release) != self._get_newest_release()[1]:
                return  # The file holds a newer release, which may be the only copy of a command.
            data = msgspec.msgpack.encode(signed)
            with contextlib.suppress(OSError):
                await asyncio.to_thread(self._context.disk.write_file, RELEASE_FILE, data)
                self._saved_release = signed
