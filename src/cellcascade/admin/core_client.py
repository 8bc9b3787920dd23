"""An operator's connection to the core. Each call finds the leading site and is safe to repeat."""

import asyncio
import contextlib
import secrets
import tempfile
from collections import Counter, deque
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from cellcascade.admin.archive_client import ArchiveClient
from cellcascade.admin.revocation_statement import AuthorityTransport
from cellcascade.config.fleet import Fleet
from cellcascade.delta.records import DeltaId
from cellcascade.errors import InputError
from cellcascade.generation import operator_messages as messages
from cellcascade.generation.command_progress import ROLLBACK_IN_PROGRESS
from cellcascade.generation.manifest import FLEET_FORMAT, QUORUM_FLEET_FORMAT, Manifest
from cellcascade.generation.model_store import list_model_blobs, load_model
from cellcascade.generation.provenance import PartSource
from cellcascade.generation.quorum import MAX_HOLD_S
from cellcascade.generation.recovery_messages import (
    CONFIRM_REMOVAL,
    CONFIRM_REQUEST,
    SKIP_LOST_NUMBERS,
    Confirmation,
    ConfirmationProgress,
    Exclusion,
    FirstImport,
)
from cellcascade.generation.schema_fetch import read_schema
from cellcascade.generation.transfer import BlobUnavailableError, PeerSource, download_blob
from cellcascade.generation.upload import compute_disk_timeout_s, upload_blob
from cellcascade.generation.waiting import cancel_tasks
from cellcascade.link.http.transport import HttpTransport
from cellcascade.link.identity.credentials import Credentials
from cellcascade.link.rpc import (
    CallError,
    Empty,
    Method,
    RequestT,
    ResponseT,
    RetryLaterError,
    Transport,
    UnreachableError,
)
from cellcascade.model.format.tensors import collect_blobs, compute_spec_ref
from cellcascade.model.schema import Schema
from cellcascade.model.spec import DecisionType, Model, ModelPair
from cellcascade.storage.blob_ref import BlobRef, compute_blob_ref
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.file_disk import FileDisk

DEFAULT_TIMEOUT_S = 30.0
CALL_TIMEOUT_S = 3.0
PROBE_TIMEOUTS_S = (*[CALL_TIMEOUT_S] * 4, 2 * CALL_TIMEOUT_S, 4 * CALL_TIMEOUT_S)
"""Of `publish`, by the failed probes of a site. The first cover a failover quickly, and the last suit a slow site."""
COPY_TIMEOUT_S = 1800.0
"""Covers the copy of a generation or a validation set to a second core node, or of a rollback's weights to a hub."""
DOWNLOAD_STALL_TIMEOUT_S = 300.0
"""How long `publish_models` waits while no hub receives a byte of the import."""
RETRY_INTERVAL_S = 0.1
MAX_RESUMPTION_COUNT = 8

CommandT = TypeVar(
    "CommandT",
    messages.RollbackRequest,
    messages.PauseRequest,
    messages.PinRequest,
    messages.RevocationRequest,
    messages.EndShadowRequest,
)
ProgressCallback = Callable[[int, int], None]
"""Receives the number of bytes that are transferred, and the total."""


class UnconfirmedError(CallError):
    """The core has committed the command, but would lose it with its disks."""


class CoreClient:
    """A call raises UnreachableError once it has failed on every site for `timeout_s`, which covers a failover."""

    def __init__(self, fleet: Fleet, transport: Transport, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        self.transport = transport
        self._timeout_s = timeout_s
        self._site_ids = deque(fleet.site_ids)

    async def call_leader(
        self, method: Method[RequestT, ResponseT], request: RequestT, timeout_s: float = CALL_TIMEOUT_S
    ) -> ResponseT:
        return await self.run_on_leader(lambda site_id: self.transport.call_method(site_id, method, request, timeout_s))

    async def get_status(self) -> messages.CoreStatus:
        """Ask all sites at once, so that a dead one causes no delay. Later calls start at the site that answered."""
        return await self._run_query(lambda _, timeout_s: self._request_any_status(timeout_s))

    async def get_current_status(self) -> messages.CoreStatus:
        """Wait for a recovering core, whose `get_status` describes an empty or old state. Commands must use this."""
        while (status := await self.get_status()).suspension:
            await self.list_generations(1)  # The core answers this only after its recovery.
        return status

    async def query_leader(self, method: Method[RequestT, ResponseT], request: RequestT) -> ResponseT:
        """Like `call_leader`, for a read-only `method` that a saturated site may answer after CALL_TIMEOUT_S."""
        return await self._run_query(
            lambda site_id, timeout_s: self.transport.call_method(site_id, method, request, timeout_s)
        )

    async def _run_query(self, query: Callable[[str, float], Awaitable[ResponseT]]) -> ResponseT:
        """The first attempt stays open for a slow site, while retries with CALL_TIMEOUT_S follow a failover."""
        first = asyncio.ensure_future(query(self._site_ids[0], max(self._timeout_s, CALL_TIMEOUT_S)))
        attempts = [first]

        def has_first_response() -> bool:
            return first.done() and not isinstance(first.exception(), RetryLaterError | UnreachableError)

        try:
            await asyncio.wait(attempts, timeout=CALL_TIMEOUT_S)
            if not has_first_response():
                self._site_ids.rotate()
                attempts.append(asyncio.create_task(self.run_on_leader(lambda key: query(key, CALL_TIMEOUT_S))))
                await asyncio.wait(attempts, return_when=asyncio.FIRST_COMPLETED)
            return await (first if has_first_response() else attempts[-1])
        finally:
            await cancel_tasks(attempts)

    async def _request_any_status(self, timeout_s: float) -> messages.CoreStatus:
        async def request_status(site_id: str) -> tuple[str, messages.CoreStatus]:
            return site_id, await self.transport.call_method(site_id, messages.GET_STATUS, Empty(), timeout_s)

        calls = [asyncio.create_task(request_status(site_id)) for site_id in self._site_ids]
        try:
            for call in asyncio.as_completed(calls):
                with contextlib.suppress(CallError):
                    site_id, status = await call
                    self._site_ids.rotate(-self._site_ids.index(site_id))
                    return status
            return calls[0].result()[1]  # Raises the error of the site that `run_on_leader` is trying.
        finally:
            await cancel_tasks(calls)

    async def list_generations(self, limit: int = 20) -> list[messages.GenerationInfo]:
        """Return the newest generations, newest first."""
        generations: list[messages.GenerationInfo] = []
        while len(generations) < limit and (last := generations[-1].manifest.number - 1 if generations else None) != 0:
            query = messages.GenerationQuery(last, min(limit - len(generations), messages.MAX_LISTED_GENERATIONS))
            generations += (page := (await self.call_leader(messages.LIST_GENERATIONS, query)).generations)
            if len(page) < query.count:
                break
        return generations

    async def roll_back(self, to: int | None = None) -> int:
        """Restore generation `to`, or the newest healthy one, and return the number of the new generation."""
        request = messages.RollbackRequest(secrets.token_hex(16), to)
        is_archived = to is not None and await self._find_retained_manifest(to) is None
        timeout_s = COPY_TIMEOUT_S if is_archived else CALL_TIMEOUT_S
        return (await self._run_command(messages.ROLL_BACK, request, timeout_s)).generation

    async def promote_import(
        self,
        selector: str = "",
        *,
        is_held: bool = False,
        first_generation: int = 0,
        on_wait: Callable[[bool], None] = lambda is_shadow: None,
    ) -> int:
        """Start the next wave once the last has passed, or the trial of a shadow. Return the generation in trial.

        `first_generation` names the rollout. By default, it is the open one. `on_wait` is told if it is a shadow run.
        """
        status = await self.get_current_status()
        if not (status.rollout and status.release and (rollout := status.release.rollout)):
            raise InputError("no import is held or in a shadow run; `cellcascade generations` shows the verdicts")
        request = messages.PromoteRequest(
            secrets.token_hex(16), first_generation or rollout.first_generation, selector, is_held
        )
        timeout_s = DEFAULT_TIMEOUT_S / 2 if rollout.is_shadow else CALL_TIMEOUT_S  # The site reads a shadow's models.
        while not (generation := (await self.call_leader(messages.PROMOTE, request, timeout_s)).generation):
            on_wait(rollout.is_shadow)
        await self._confirm_command(Confirmation(request.request_id))  # The hubs store a held import already.
        return await self._confirm_command(Confirmation(request.request_id, awaits_import=True)) or generation

    async def end_shadow_run(self) -> None:
        await self._run_command(messages.END_SHADOW, messages.EndShadowRequest(secrets.token_hex(16)))

    async def set_paused(self, paused: bool) -> None:
        await self._run_command(messages.SET_PAUSED, messages.PauseRequest(secrets.token_hex(16), paused))

    async def set_pinned(self, generation: int, pinned: bool) -> None:
        await self._run_command(messages.SET_PINNED, messages.PinRequest(secrets.token_hex(16), generation, pinned))

    async def confirm_revocations(self, settings_version: int) -> None:
        request = messages.RevocationRequest(secrets.token_hex(16), settings_version)
        await self._run_command(messages.COMMIT_REVOCATIONS, request)

    async def confirm_removal(self, hub_ids: list[str]) -> None:
        await self.call_leader(CONFIRM_REMOVAL, Exclusion(hub_ids), MAX_HOLD_S + CALL_TIMEOUT_S)

    async def skip_lost_numbers(self, *, is_unpublished: bool = False) -> None:
        await self.call_leader(SKIP_LOST_NUMBERS, FirstImport(is_unpublished))

    async def look_up_delta(self, delta_id: DeltaId) -> messages.DeltaReport:
        return await self.call_leader(messages.LOOK_UP_DELTA, delta_id)

    async def publish_models(
        self,
        pair: ModelPair,
        skip_validation: bool = False,
        skip_canary: bool = False,
        progress: ProgressCallback | None = None,
        base_schema: str | None = None,
        *,
        unproven_types: tuple[DecisionType, ...] = (),
        label: str = "",
        sources: tuple[PartSource, ...] = (),
        plan: messages.RolloutPlan | None = None,
        on_action_changes: Callable[[messages.ActionChanges], None] = lambda changes: None,
        on_commit: Callable[[int], None] = lambda generation: None,
        on_hub_progress: ProgressCallback | None = None,
        removed_types: tuple[DecisionType, ...] = (),
    ) -> int:
        """Upload the blobs of `pair` that the core lacks, and return the new generation once a write quorum stores it.

        `PublishRequest` explains `base_schema` and `sources`.
        """
        contents = collect_blobs(pair.tower) | collect_blobs(pair.hub)
        spec_refs = compute_spec_ref(pair.tower.spec), compute_spec_ref(pair.hub.spec)
        request = messages.PublishRequest(
            secrets.token_hex(16),
            *spec_refs,
            pair.gates,
            skip_validation,
            skip_canary,
            base_schema,
            unproven_types,
            label,
            sources,
            plan=plan,
            removed_types=removed_types,
        )
        total_bytes = sum(ref.size_bytes for ref in contents)
        timeout_s = compute_disk_timeout_s(total_bytes)

        probe_counts = Counter[str]()

        async def advance_import(site_id: str) -> int | None:
            nonlocal request
            probe_timeout_s = PROBE_TIMEOUTS_S[min(probe_counts[site_id], len(PROBE_TIMEOUTS_S) - 1)]
            try:
                status = await self.transport.call_method(site_id, messages.GET_STATUS, Empty(), probe_timeout_s)
            except UnreachableError:
                probe_counts[site_id] += 1
                raise
            if plan and status.release and status.release.fleet_format < FLEET_FORMAT:
                raise InputError(messages.UPGRADE_INCOMPLETE)  # A core of release 0.4.3 would ignore `plan`.
            if status.site_format < QUORUM_FLEET_FORMAT:  # It would drop a gate's rule, but keep its threshold.
                request = replace(request, gates=tuple(gate.remove_deferral() for gate in request.gates))
            response = await self.transport.call_method(site_id, messages.PUBLISH, request, timeout_s)
            remaining_bytes = sum(ref.size_bytes for ref in response.missing)
            has_specs = not set(spec_refs) & set(response.missing)  # Until then, the core cannot list the tensors.

            def report_offset(offset: int) -> None:
                if progress and has_specs:
                    progress(total_bytes - remaining_bytes + offset, total_bytes)

            for ref in response.missing:
                await upload_blob(self.transport, site_id, ref, contents[ref], report_offset)
                remaining_bytes -= ref.size_bytes
            if response.generation and response.action_changes:
                on_action_changes(response.action_changes)
            return response.generation

        while (generation := await self.run_on_leader(advance_import)) is None:
            pass
        if progress:
            progress(total_bytes, total_bytes)
        on_commit(generation)
        confirmation = Confirmation(request.request_id, awaits_import=True)
        return await self._confirm_command(confirmation, on_hub_progress) or generation

    async def set_validation_rows(self, data: bytes | None) -> None:
        """Make the encoded labelled rows in `data` the trusted validation set; None removes the set."""
        request = messages.ValidationRowsRequest(secrets.token_hex(16), compute_blob_ref(data) if data else None)

        async def advance_upload(site_id: str) -> bool:
            response = await self.transport.call_method(site_id, messages.SET_VALIDATION_ROWS, request, COPY_TIMEOUT_S)
            for ref in response.missing:
                await upload_blob(self.transport, site_id, ref, memoryview(data or b""))
            return not response.missing

        await self.get_status()  # This selects the leading site.
        while not await self.run_on_leader(advance_upload):
            pass
        await self._confirm_command(Confirmation(request.request_id))

    async def fetch_models(self, number: int | None = None) -> ModelPair:
        """Download the verified models of generation `number`; by default, of the released generation."""
        return await self.fetch_pair(await self.fetch_manifest(number))

    async def fetch_manifest(self, number: int | None = None) -> Manifest:
        """Return the manifest of generation `number`; by default, of the released generation."""
        release = (await self.get_current_status()).release
        if release is None:
            raise InputError("the core has no generation yet")
        number = release.released if number is None else number
        if not 1 <= number <= release.head:
            raise InputError(f"generation {number} does not exist; the head is {release.head}")
        return await self._find_retained_manifest(number) or await self.open_archives(number).fetch_manifest()

    def open_archives(self, number: int) -> ArchiveClient:
        return ArchiveClient(self.transport, len(self._site_ids), self.run_on_leader, number)

    async def fetch_pair(self, manifest: Manifest) -> ModelPair:
        archives = None if await self._find_retained_manifest(manifest.number) else self.open_archives(manifest.number)
        tower, hub = [await self.fetch_model(model.spec, archives) for model in (manifest.tower, manifest.hub)]
        return ModelPair(tower, hub, manifest.gates)

    async def fetch_model(self, spec_ref: BlobRef, archives: ArchiveClient | None = None) -> Model:
        fetch_blob = archives.download_blob if archives else self._download_blob
        with tempfile.TemporaryDirectory(prefix="cellcascade-") as directory:  # Memory maps outlive their files.
            blobs = BlobStore(FileDisk(Path(directory)))
            await fetch_blob(blobs, spec_ref)
            for ref in list_model_blobs(blobs, spec_ref):
                await fetch_blob(blobs, ref)
            return load_model(blobs, spec_ref)

    async def _download_blob(self, blobs: BlobStore, ref: BlobRef) -> None:
        """Read from all sites, and resume after a restart or a failover."""
        await self.run_on_leader(lambda _: download_blob(blobs, PeerSource(self.transport, self._site_ids), ref))

    async def _find_retained_manifest(self, number: int) -> Manifest | None:
        listed = (await self.call_leader(messages.LIST_GENERATIONS, messages.GenerationQuery(number, 1))).generations
        return next((info.manifest for info in listed if info.manifest.number == number and info.retained), None)

    async def find_released_manifest(self) -> Manifest | None:
        release = (await self.get_current_status()).release
        return await self._find_retained_manifest(release.released) if release and release.released else None

    async def fetch_schema(self, manifest: Manifest | None = None) -> Schema | None:
        """Download the schema of `manifest`; by default, of the released generation, if there is one."""
        if (manifest := manifest or await self.find_released_manifest()) is None:
            return None
        return await read_schema(manifest, self._read_blob)

    async def fetch_samples(self) -> bytes | None:
        """Download the core's learning state, which holds the recent labelled rows."""

        async def read_samples(site_id: str) -> bytes | None:
            ref = (await self.transport.call_method(site_id, messages.LOCATE_SAMPLES, Empty())).samples
            try:
                return await self._read_blob(ref) if ref else None
            except BlobUnavailableError as error:
                raise RetryLaterError(f"a commit replaced the rows during the download: {error}") from error

        await self.get_status()  # This selects the leading site.
        return await self.run_on_leader(read_samples)

    async def _read_blob(self, ref: BlobRef) -> bytes:
        with tempfile.TemporaryDirectory(prefix="cellcascade-") as directory:
            await self._download_blob(blobs := BlobStore(FileDisk(Path(directory))), ref)
            return blobs.read_blob(ref)

    async def _run_command(
        self, method: Method[CommandT, ResponseT], request: CommandT, timeout_s: float = CALL_TIMEOUT_S
    ) -> ResponseT:
        response = await self.call_leader(method, request, timeout_s)
        is_rollback = isinstance(request, messages.RollbackRequest)
        await self._confirm_command(Confirmation(request.request_id, is_rollback))
        return response

    async def _confirm_command(
        self, confirmation: Confirmation, progress: ProgressCallback | None = None
    ) -> int | None:
        """Return `ConfirmationProgress.generation`."""

        def request_confirmation(site_id: str) -> Awaitable[ConfirmationProgress]:
            return self.transport.call_method(site_id, CONFIRM_REQUEST, confirmation, CALL_TIMEOUT_S)

        loop, timeout_s = asyncio.get_running_loop(), COPY_TIMEOUT_S if confirmation.awaits_weights else None
        seen, changed_s = set[ConfirmationProgress](), loop.time()
        try:
            while not (response := await self.run_on_leader(request_confirmation, timeout_s)).is_stored:
                if response not in seen:  # The attempts of a download that keeps failing repeat their byte counts.
                    seen.add(response)
                    changed_s = loop.time()
                elif loop.time() > changed_s + DOWNLOAD_STALL_TIMEOUT_S:
                    raise CallError(f"the hubs' download has not advanced for {DOWNLOAD_STALL_TIMEOUT_S:g} s")
                if progress:
                    progress(response.received_bytes, response.size_bytes)
        except CallError as error:
            raise UnconfirmedError(
                f"the command is committed, not yet stored by a quorum of hubs: {error}. It may not survive the "
                "loss of the core's disks; see `cellcascade status` before you repeat it"
            ) from error
        return response.generation

    async def run_on_leader(
        self, operation: Callable[[str], Awaitable[ResponseT]], timeout_s: float | None = None
    ) -> ResponseT:
        loop = asyncio.get_running_loop()
        errors: dict[str, str] = {}
        deadline_s, timeout_s = None, timeout_s or self._timeout_s
        resumption_count, first_start_s = 0, loop.time()
        while True:
            site_id, start_s = self._site_ids[0], loop.time()
            try:
                return await operation(site_id)
            except (RetryLaterError, UnreachableError) as error:
                errors[site_id] = str(error)
                if ROLLBACK_IN_PROGRESS in str(error) and loop.time() < first_start_s + COPY_TIMEOUT_S:
                    deadline_s = None
            is_long = loop.time() - start_s > max(timeout_s, 2 * CALL_TIMEOUT_S)
            if deadline_s and is_long and resumption_count < MAX_RESUMPTION_COUNT:  # A transfer met another fault.
                await self.get_status()
                deadline_s, errors, resumption_count = None, {}, resumption_count + 1
                continue
            deadline_s = deadline_s or loop.time() + timeout_s
            self._site_ids.rotate()
            if len(errors) == len(self._site_ids):
                if loop.time() >= deadline_s:
                    details = "; ".join(errors.values())
                    raise UnreachableError(f"no core site served the call within {timeout_s:g} s: {details}")
                await asyncio.sleep(RETRY_INTERVAL_S)


@contextlib.asynccontextmanager
async def connect_core(
    fleet: Fleet, credentials: Credentials, timeout_s: float = DEFAULT_TIMEOUT_S, directory: Path | None = None
) -> AsyncIterator[CoreClient]:
    """`directory` is the deployment directory; by default, the one that contains `credentials`."""
    directory = directory or credentials.directory.parent.parent
    async with HttpTransport.for_operator(fleet, credentials) as transport:
        yield CoreClient(fleet, AuthorityTransport(transport, fleet, credentials, directory), timeout_s)
