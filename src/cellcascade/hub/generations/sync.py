"""Generation sync of one hub machine: follows the core, and serves towers and LAN peers."""

import asyncio

from msgspec.structs import replace

from cellcascade.generation.graph import GenerationGraph
from cellcascade.generation.jumps import Jumps
from cellcascade.generation.load_report import LoadReport
from cellcascade.generation.manifest import Manifest
from cellcascade.generation.manifest_store import ManifestStore
from cellcascade.generation.messages import POLL_HUB, Activation, HubPoll, HubStatus
from cellcascade.generation.model_store import load_spec
from cellcascade.generation.transfer import add_manifest_handler, download_blob
from cellcascade.hub.generations.activation_register import ActivationRegister
from cellcascade.hub.generations.chunk_relay import ChunkRelay
from cellcascade.hub.generations.installer import GenerationInstaller, SetGenerations
from cellcascade.hub.generations.register import HubRegister
from cellcascade.hub.generations.release_tracker import ReleaseTracker
from cellcascade.hub.generations.retention import GenerationRetention
from cellcascade.hub.generations.state import HubGenerationState
from cellcascade.hub.topology import check_tower_or_guest
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import CallError, Download, Peer, RetryLaterError, Router, Transport
from cellcascade.model.spec import ModelSpec
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_store import BlobStore

HOLD_STEP_S = 0.08
"""Long polls expire on multiples of this, so that one wake-up answers several."""


class HubGenerationSync:
    """Implements GenerationView."""

    def __init__(
        self,
        context: NodeContext,
        transport: Transport,
        router: Router,
        keyring: Keyring,
        set_generations: SetGenerations,
    ) -> None:
        self._context = context
        self._transport = transport
        self._downloads = router.downloads
        blobs = self._blobs = BlobStore(context.disk)
        store = self._store = ManifestStore(context.disk, keyring)
        state = self._state = HubGenerationState(context.node_id, store)
        self._relay = ChunkRelay(context, transport, router, blobs, state)
        self._tracker = ReleaseTracker(context, transport, router, keyring, store, state, self._handle_release)
        self.stored = GenerationRetention(context, transport, self._relay, blobs, store, state)
        self._installer = GenerationInstaller(
            context, self._relay, blobs, store, state, self.stored, set_generations, self._handle_installation
        )
        self._register = ActivationRegister(context, transport, router, state)
        self._quorum_register = HubRegister(context, transport, router, self._tracker.get_holdings)
        self.stored.on_change = self._quorum_register.holdings_changed.notify_waiters
        state.list_registered_releases = lambda: self._quorum_register.records.releases
        add_manifest_handler(router, store.signed_manifests.get)
        router.add_handler(POLL_HUB, self._handle_tower_poll)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._quorum_register.run())
            await self._tracker.restore_release()
            tasks.create_task(self._tracker.run())
            tasks.create_task(self._register.run())
            tasks.create_task(self._installer.run())
            tasks.create_task(self.stored.run())

    def is_caught_up(self) -> bool:
        return self._state.is_caught_up()

    def get_load_reports(self) -> dict[int, LoadReport]:
        return self._installer.load_reports

    def get_head(self) -> int:
        return self._state.release.head if self._state.release else 0

    def get_released(self) -> int:
        return self._state.release.released if self._state.release else 0

    def is_lineage_stored(self, lineage: int) -> bool:
        release = self._state.release
        return release is not None and (lineage in release.stored_lineages or not release.hub_sets)

    def get_jumps(self) -> Jumps:
        return self._state.release.jumps if self._state.release else ()

    def get_core_contact_age_s(self) -> float:
        return asyncio.get_running_loop().time() - self._state.core_contact_time

    def get_manifest(self, number: int) -> Manifest | None:
        return self._store.manifests.get(number)

    def build_graph(self) -> GenerationGraph:
        return self._store.build_graph()

    async def fetch_tower_spec(self, number: int) -> ModelSpec:
        manifest = self.get_manifest(number)
        if manifest is None:
            raise RetryLaterError(f"the manifest of generation {number} is unavailable")
        try:
            await download_blob(self._blobs, self._relay, manifest.tower.spec)
        except CallError as error:
            raise RetryLaterError(f"the tower spec of generation {number} is unavailable: {error}") from error
        return await asyncio.to_thread(load_spec, self._blobs, manifest.tower.spec)

    async def _handle_tower_poll(self, peer: Peer, poll: HubPoll) -> HubStatus:
        is_guest = check_tower_or_guest(self._context, peer)
        loop, state = asyncio.get_running_loop(), self._state
        end_time, record, core_bound = loop.time() + poll.hold_ms / 1000, None, None
        activation = Activation(poll.active, poll.rehome_count, poll.standby_id)
        registry = self._register.registry
        if poll.needs_placement:
            registry.request_placement(peer.node_id)
        self._downloads[peer.node_id] = Download(poll.remaining_bytes, max(poll.generations, default=0) <= poll.active)
        needs_manifest = self._tracker.witness.handle_poll(state.release, poll)
        if poll.active:
            self._register.update_record(peer.node_id, activation, is_from_tower=True)
        elif is_guest:
            record = self._register.get_record(peer.node_id, poll.rehome_count)
        else:
            if self._register.is_record_withheld(peer.node_id):
                end_time = loop.time()  # A long poll would delay the record.
            record, core_bound = await self._register.fetch_record(peer.node_id, activation, poll.hold_ms / 1000)

        def has_newer_release() -> bool:
            return state.release is not None and state.release.sequence > (poll.release_sequence or 0)

        def has_status_changed() -> bool:
            if has_newer_release() and state.is_release_urgent(peer.node_id, poll):
                return True
            if not (poll.awaited_available or poll.awaited_ready):
                return False
            status = state.handle_tower_poll(peer.node_id, poll, loop.time(), is_guest)
            return poll.awaited_available in status.available or poll.awaited_ready in status.ready

        if (hold_s := end_time - loop.time()) > 0 and not has_newer_release():
            await self._tracker.state_changed.wait_until(has_status_changed, hold_s + -end_time % HOLD_STEP_S)
        return replace(
            state.handle_tower_poll(peer.node_id, poll, loop.time(), is_guest),
            activation=record,
            core_bound=core_bound,
            settings_version=self._context.offered_settings_version,
            needs_manifest=needs_manifest,
            placement_age_s=registry.get_placement_age_s(peer.node_id, activation) if poll.needs_placement else 0.0,
        )

    def _handle_release(self) -> None:
        self._installer.handle_release()
        self.stored.update_requested.set()

    def _handle_installation(self) -> None:
        self._tracker.notify_peers()
        self.stored.update_requested.set()
