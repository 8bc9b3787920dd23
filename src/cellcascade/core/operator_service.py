"""Serves the operator's queries and commands, except PUBLISH."""

import asyncio

import msgspec
from msgspec.structs import replace

from cellcascade.core.audit import log_command
from cellcascade.core.folding.batch_intake import BatchIntake
from cellcascade.core.release.admission import Admission, Command, Operator, has_served
from cellcascade.core.release.branch_limit import ArchiveSearch, find_branch_state
from cellcascade.core.release.releaser import Releaser
from cellcascade.core.release.rollback import (
    StoredGeneration,
    commit_rollback,
    load_archived_generation,
    select_rollback_target,
)
from cellcascade.core.release.waves import describe_rollout
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import ConflictError, Replica
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.delta.records import DeltaId, Receipt
from cellcascade.errors import InputError
from cellcascade.generation import commands
from cellcascade.generation import operator_messages as messages
from cellcascade.generation.command_progress import ROLLBACK_IN_PROGRESS
from cellcascade.generation.history import OPERATOR_ROLLBACK_PREFIX
from cellcascade.generation.manifest import FLEET_FORMAT, Manifest
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import CallError, Empty, Peer, RetryLaterError, Router
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_store import MissingBlobError

MAX_PINNED_COUNT = 16
SLOW_FAILURE_S = 2.0
MAX_SLOW_FAILURE_COUNT = 3


class _ReceiptOutline(msgspec.Struct):
    """A Receipt whose entries are not decoded, which is much faster."""

    entries: list[msgspec.Raw] = []


class OperatorService:
    def __init__(
        self,
        context: NodeContext,
        router: Router,
        replica: Replica,
        leadership: Leadership,
        intake: BatchIntake,
        releaser: Releaser,
        keyring: Keyring,
    ) -> None:
        self._context = context
        self._replica = replica
        self._leadership = leadership
        self._intake = intake
        self._releaser = releaser
        self._keyring = keyring
        self._admission = Admission(context, replica)
        self._rollback_lock = asyncio.Lock()
        self._archive_search = ArchiveSearch()
        self._rollback_errors: dict[str, list[str]] = {}
        """The errors of the slow attempts of the last request that had one, by its ID."""
        router.add_handler(messages.GET_STATUS, self._handle_status)
        router.add_handler(messages.LIST_GENERATIONS, self._list_generations)
        router.add_handler(messages.ROLL_BACK, self._roll_back)
        router.add_handler(messages.SET_PAUSED, self._set_paused)
        router.add_handler(messages.SET_PINNED, self._set_pinned)
        router.add_handler(messages.LOOK_UP_DELTA, self._look_up_delta)
        router.add_handler(messages.LOCATE_SAMPLES, self._locate_samples)

    def get_status(self) -> messages.CoreStatus:
        """Return what this site knows, without confirming it with a quorum."""
        state = self._releaser.add_current_scores(self._replica.snapshot.state)
        release = state.release if state.release.head else None
        leader_id = self._leadership.get_leader_id()
        return messages.CoreStatus(
            leader_id,
            release,
            state.paused,
            self._intake.count_queued_deltas(),
            self._leadership.get_suspension(),
            list(reversed(state.apply_suspicions().history)),
            self._releaser.get_progress(),
            state.validation_rows,
            refused_imports=state.refused_imports,
            rollout=describe_rollout(state, self._context.fleet),
            site_format=FLEET_FORMAT,
        )

    async def _read_as_leader(self) -> Snapshot:
        self._leadership.check_leader()
        return await self._replica.read_snapshot()

    async def _handle_status(self, peer: Peer, request: Empty) -> messages.CoreStatus:
        await self._read_as_leader()
        return self.get_status()

    async def _list_generations(self, peer: Peer, query: messages.GenerationQuery) -> messages.GenerationList:
        snapshot = await self._read_as_leader()
        self._leadership.check_can_commit()  # A suspended core may have an old state.
        numbers = [number for number in reversed(snapshot.manifests) if query.last is None or number <= query.last]
        generations, state = [], self._releaser.add_current_scores(snapshot.state).apply_suspicions()
        for number in numbers[: query.count]:
            manifest, is_retained = snapshot.manifests[number], number in snapshot.state.retained
            delta_count = await asyncio.to_thread(self._count_deltas, manifest) if is_retained else None
            generations.append(messages.GenerationInfo(manifest, is_retained, delta_count, state.get_record(number)))
        return messages.GenerationList(generations)

    async def _locate_samples(self, peer: Peer, request: Empty) -> messages.SampleLocation:
        ref, blobs = (await self._read_as_leader()).state.samples, self._replica.blobs
        self._leadership.check_can_commit()  # A suspended core may have an old state.
        is_lost = ref is not None and await blobs.list_missing([ref]) and await blobs.is_unavailable(ref)
        return messages.SampleLocation(None if is_lost else ref)

    def _count_deltas(self, manifest: Manifest) -> int | None:
        try:
            data = self._replica.blobs.local.read_blob(manifest.receipt)
        except MissingBlobError:
            return None
        return len(msgspec.msgpack.decode(data, type=_ReceiptOutline).entries)

    async def _roll_back(self, peer: Peer, request: messages.RollbackRequest) -> messages.RollbackResult:
        """A call continues after its caller's timeout. The repeated call must not send the same blobs again.

        The error of a slow attempt reaches no caller, so the request is refused with it after several of those.
        """
        if self._rollback_lock.locked():
            raise RetryLaterError(ROLLBACK_IN_PROGRESS)
        errors = self._rollback_errors.get(request.request_id, [])
        is_committed = self._replica.snapshot.state.get_request_result(request.request_id) is not None
        if len(errors) >= MAX_SLOW_FAILURE_COUNT and not is_committed:
            raise InputError(f"the rollback failed {len(errors)} times: {errors[-1]}")
        loop = asyncio.get_running_loop()
        async with self._rollback_lock:
            start_s = loop.time()
            try:
                with self._replica.prioritize_task():
                    return await self._commit_rollback(peer, request)
            except (CallError, InputError) as error:
                is_slow = loop.time() - start_s > SLOW_FAILURE_S
                if is_slow and self._leadership.can_commit() and not isinstance(error, ConflictError):
                    await self._replica.read_snapshot()  # It raises without a quorum, and then no attempt counts.
                    self._rollback_errors = {request.request_id: [*errors, str(error)]}
                raise

    async def _commit_rollback(self, peer: Peer, request: messages.RollbackRequest) -> messages.RollbackResult:
        base = await self._read_as_leader()
        self._leadership.check_can_commit()
        generation = base.state.get_request_result(request.request_id)
        if generation is None:
            number = select_rollback_target(base, request.to)
            base.state.check_final(number)
            target: int | StoredGeneration = number
            if number not in base.state.retained:
                target = await load_archived_generation(self._context, self._keyring, base, number)
            if not has_served(base, number):
                manifest, pair = (base.manifests[target], None) if isinstance(target, int) else target[:2]
                command = Command(Operator(peer.node_id, peer.certificate_ids), stored=manifest)
                await self._admission.admit_models(base, command, pair)
            log_command(self._context.log, peer.node_id, "rollback", "started", to=number)
            base = base.replace_state(self._releaser.add_current_scores(base.state))
            cause = OPERATOR_ROLLBACK_PREFIX + peer.node_id
            with self._leadership.resign_on_disk_error():
                manifest = await commit_rollback(self._replica, base, target, cause, request_id=request.request_id)
            generation = manifest.number
        model_hash = self._replica.snapshot.get_content_hash(generation)
        log_command(self._context.log, peer.node_id, "rollback", generation=generation, model_hash=model_hash)
        return messages.RollbackResult(generation)

    async def _set_paused(self, peer: Peer, request: messages.PauseRequest) -> Empty:
        base = await self._read_as_leader()
        self._leadership.check_can_commit()
        if base.state.get_request_result(request.request_id) is None:
            state = replace(base.state, paused=request.paused).add_request(request.request_id, commands.PAUSE)
            await self._replica.commit_state(base, state)
        log_command(self._context.log, peer.node_id, "pause" if request.paused else "resume")
        return Empty()

    async def _set_pinned(self, peer: Peer, request: messages.PinRequest) -> Empty:
        base, number = await self._read_as_leader(), request.generation
        self._leadership.check_can_commit()
        if base.state.get_request_result(request.request_id) is None:
            pinned = set(base.state.release.pinned)
            if not request.pinned and number not in pinned:
                raise InputError(f"generation {number} is not pinned; the pinned generations are {sorted(pinned)}")
            base.state.check_final(number)
            if request.pinned and number not in base.state.retained:
                raise InputError(f"generation {number} is not retained; the core holds {list(base.state.retained)}")
            if request.pinned and len(pinned | {number}) > MAX_PINNED_COUNT:
                raise InputError(f"at most {MAX_PINNED_COUNT} generations can be pinned; unpin one of {sorted(pinned)}")
            pinned = pinned | {number} if request.pinned else pinned - {number}
            state = base.state.update_release(pinned=tuple(sorted(pinned)))
            state = state.add_request(request.request_id, commands.format_pin_subject(number))
            await self._replica.commit_state(base, state)
        command, model_hash = "pin" if request.pinned else "unpin", base.get_content_hash(number)
        log_command(self._context.log, peer.node_id, command, generation=number, model_hash=model_hash)
        return Empty()

    async def _look_up_delta(self, peer: Peer, delta_id: DeltaId) -> messages.DeltaReport:
        snapshot = await self._read_as_leader()
        self._leadership.check_can_commit()  # A suspended core may have an old state.
        if delta_id not in snapshot.ledger:
            return self._intake.report_unfolded_delta(delta_id)
        if await self._intake.select_pending_deltas(snapshot, [delta_id]):
            return messages.DeltaReport("queued")
        encoded_id = msgspec.msgpack.encode(delta_id)
        for number in reversed(snapshot.state.retained):
            ref = snapshot.manifests[number].receipt
            if number < snapshot.state.min_generation and await self._replica.blobs.list_missing([ref]):
                continue  # The core recovered this generation without its receipt.
            try:
                data = await self._replica.blobs.read_blob(ref)
            except CallError as error:
                if (
                    not self._replica.blobs.is_loss(error)
                    and number in (await self._replica.read_snapshot()).state.retained
                ):
                    raise
                continue  # It is lost, or garbage collection has just deleted it.
            if encoded_id not in data:
                continue
            receipt = await asyncio.to_thread(msgspec.msgpack.Decoder(Receipt).decode, data)
            for index, entry in enumerate((*receipt.entries, *receipt.lost)):
                if entry.id == delta_id:
                    is_summed = index < len(receipt.entries)
                    return messages.DeltaReport("folded" if is_summed else "lost", number, entry, entry.machine_ids)
        state = await find_branch_state(self._context, self._replica, snapshot, delta_id, self._archive_search)
        return messages.DeltaReport(state)
