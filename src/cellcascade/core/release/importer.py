"""Validates and commits the model pairs that operators publish, one at a time."""

import asyncio
import contextlib
import threading
from collections import deque
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from cellcascade.config.learning import LearningSettings
from cellcascade.core.audit import log_command
from cellcascade.core.policy.state import REMEMBERED_REQUEST_COUNT, RESUMED_REQUEST_PREFIX, CoreState, QueuedImport
from cellcascade.core.release.admission import (
    Admission,
    Command,
    Operator,
    check_command,
    get_trusted_rows_hash,
    has_skipped_validation,
)
from cellcascade.core.release.packing import PackedModel, pack_model
from cellcascade.core.release.part_sources import check_part_sources, derive_provenance, find_replaced_manifest
from cellcascade.core.release.refusals import record_refusal
from cellcascade.core.release.releaser import Releaser
from cellcascade.core.release.trusted_rows import read_trusted_rows
from cellcascade.core.release.waves import resume_rollout, start_rollout
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.ledger import Ledger
from cellcascade.core.store.replica import ConflictError, Replica, Successor, Transition
from cellcascade.core.store.replicated_blobs import Proposal
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.core.validation.action_changes import count_fleet_changes
from cellcascade.core.validation.class_evidence import check_class_evidence
from cellcascade.core.validation.comparison import compare_with_parent
from cellcascade.core.validation.fallback_rows import complete_fallback_models
from cellcascade.core.validation.import_precision import validate_import_precision
from cellcascade.core.validation.model_checks import compute_import_row_limit, validate_import
from cellcascade.core.validation.recent_rows import decode_state
from cellcascade.errors import InputError
from cellcascade.generation.commands import VALIDATION, get_command_sequence
from cellcascade.generation.comparison import Comparison, TypeComparison
from cellcascade.generation.manifest import EMPTY_LEDGER, Manifest
from cellcascade.generation.model_store import load_model
from cellcascade.generation.operator_messages import PUBLISH, ActionChanges, PublishProgress, PublishRequest
from cellcascade.generation.rollout import Rollout
from cellcascade.generation.schema_fetch import compute_schema_hash, read_schema
from cellcascade.generation.transfer_time import check_model_sizes
from cellcascade.link.rpc import CallError, Peer, RejectedError, RetryLaterError, Router
from cellcascade.model.format.tensors import compute_spec_ref, decode_spec
from cellcascade.model.onnx.weight_grids import find_weight_grids
from cellcascade.model.schema import Schema
from cellcascade.model.spec import DecisionType, Gate, Model, ModelPair
from cellcascade.model.training.action_costs import check_action_costs
from cellcascade.model.training.distillation import replace_teacher
from cellcascade.model.training.operating_point import inherit_class_weights
from cellcascade.model.training.pair import check_model_pair
from cellcascade.node.context import NodeContext
from cellcascade.storage.blob_ref import BlobRef, compute_blob_ref
from cellcascade.storage.blob_store import MissingBlobError

LONG_POLL_S = 1.0


@dataclass
class _Job:
    request: PublishRequest
    operator: Operator
    finished: asyncio.Event = field(default_factory=asyncio.Event)
    error: Exception | None = None


class Importer:
    """An import of gigabytes outlasts any call, so it runs in the background while the operator polls."""

    def __init__(
        self, context: NodeContext, router: Router, replica: Replica, leadership: Leadership, releaser: Releaser
    ) -> None:
        self._context = context
        self._replica = replica
        self._leadership = leadership
        self._releaser = releaser
        self._admission = Admission(context, replica)
        self._job: _Job | None = None
        self._refused_ids = deque[str](maxlen=REMEMBERED_REQUEST_COUNT)
        self._size_check_lock, self._checked_inputs = threading.Lock(), tuple[object, ...]()
        self._action_changes: dict[str, ActionChanges | None] = {}
        """By request ID, of the last validated import."""
        self._packed_models: dict[bool, tuple[tuple[BlobRef, BlobRef | None], PackedModel]] = {}
        """By `for_hub`, the last result of the running job, with the specs of its model and of its base."""
        self._is_waiting = False
        """Whether the job sleeps until a trial ends. Clearing it ends the job."""
        self._queue: asyncio.Queue[_Job] = asyncio.Queue(1)
        router.add_handler(PUBLISH, self.handle_publish)

    def is_importing(self) -> bool:
        return self._job is not None and not self._job.finished.is_set()

    def start_import(self, request: PublishRequest, operator: Operator) -> bool:
        """Start an import whose blobs this site holds, unless one is running. Return False if it was refused."""
        if not self.is_importing():
            if request.request_id in self._refused_ids:
                return False
            self._job = _Job(request, operator)
            self._queue.put_nowait(self._job)
        return True

    async def run(self) -> None:
        while True:
            job = await self._queue.get()
            try:
                with self._leadership.resign_on_disk_error(), self._replica.blobs.hold_import(job.request.request_id):
                    await self._import_pair(job.request, job.operator)
                self._replica.blobs.unpin_import(job.request.request_id)
                self._log_success(job.request, job.operator.id)
            except (CallError, InputError, OSError) as error:
                if isinstance(error, InputError | RejectedError):
                    await record_refusal(self._context.log, self._replica, job.request, job.operator.id, error)
                job.error = error
                if isinstance(error, InputError):
                    self._refused_ids.append(job.request.request_id)
                self._context.log.emit_event("import_failed", "warning", error=str(error))
            self._packed_models.clear()
            job.finished.set()

    def _log_success(self, request: PublishRequest, operator_id: str) -> None:
        number = self._replica.snapshot.state.get_request_result(request.request_id)
        fields = {"generation": number, "model_hash": self._replica.snapshot.get_content_hash(number or 0)}
        log_command(self._context.log, operator_id, "publish", "succeeded", label=request.label, **fields)

    async def handle_publish(self, peer: Peer, request: PublishRequest) -> PublishProgress:
        self._leadership.check_can_commit()
        if generation := (base := await self._replica.read_snapshot()).state.get_request_result(request.request_id):
            if self._job is None or self._job.request != request:  # The committing process may have ended at once.
                self._log_success(request, peer.node_id)
            return PublishProgress(generation, action_changes=self._action_changes.get(request.request_id))
        job = self._job
        if job is None or job.request != request:
            try:
                if missing := await self._admit_request(base, request):
                    return PublishProgress(missing=missing)
            except InputError as error:
                await record_refusal(self._context.log, self._replica, request, peer.node_id, error)
                raise
            if request.skip_canary and self._is_waiting:
                self._is_waiting = False
            elif self.is_importing() or self._awaits_resumed_import(base.state, request):
                await asyncio.sleep(LONG_POLL_S)
                return PublishProgress()
            job = self._job = _Job(request, Operator(peer.node_id, peer.certificate_ids))
            self._queue.put_nowait(job)
            log_command(self._context.log, peer.node_id, "publish", "started", model_hash=request.content_hash)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LONG_POLL_S):
                await job.finished.wait()
        if job.error is not None:
            if self._job is job:
                self._job = None  # A repeated request tries again.
            raise job.error
        generation = self._replica.snapshot.state.get_request_result(request.request_id)
        return PublishProgress(generation, action_changes=self._action_changes.get(request.request_id))

    def check_resumed_import(self, state: CoreState) -> None:
        if format_resumed_request_id(state) in self._refused_ids:
            raise InputError(
                f"the core has refused to start the trial of generation {state.interrupted_import} again, and `status` "
                "has the reason; set or clear the trusted rows, or run `rollback`"
            )

    def _awaits_resumed_import(self, state: CoreState, request: PublishRequest) -> bool:
        """Return whether the core is about to commit an interrupted import again, which `request` would cancel."""
        resumed_id = format_resumed_request_id(state)
        is_pending = state.interrupted_import in state.retained and resumed_id not in self._refused_ids
        return (
            is_pending and bool(state.release.released) and request.request_id != resumed_id and not request.skip_canary
        )

    async def _admit_request(self, base: Snapshot, request: PublishRequest) -> list[BlobRef]:
        """Return the blobs that the caller must upload first."""
        if request.skip_canary or not (base.state.release.canary or base.state.release.staged):
            check_part_sources(request, find_replaced_manifest(base))  # This saves the upload; the commit decides.
        _check_free_queue(self._replica.snapshot.state, request)
        if request.plan and not self.is_importing():
            await self._plan_rollout(base.state, request)
        refs = await asyncio.to_thread(self._list_blobs, request)
        await self._replica.blobs.pin_import(request.request_id, refs)
        if not (missing := await self._replica.blobs.list_missing(refs)):
            _check_free_queue(self._replica.snapshot.state, request)
        return missing

    def _list_blobs(self, request: PublishRequest) -> list[BlobRef]:
        """Return the two specs and, once both are uploaded and within the size limits, the blobs that they name."""
        refs = [request.tower_spec, request.hub_spec]
        try:
            tower, hub = (decode_spec(self._replica.blobs.local.read_blob(ref)) for ref in refs)
        except MissingBlobError:
            return refs
        with self._size_check_lock:  # The check visits every tower, so it may outlast the call that a client repeats.
            if (inputs := (self._context.fleet, *refs)) != self._checked_inputs:
                check_model_sizes(self._context.fleet, tower, hub)
                self._checked_inputs = inputs
        return refs + tower.list_blobs() + hub.list_blobs()

    async def _import_pair(self, request: PublishRequest, operator: Operator) -> None:
        pair = await asyncio.to_thread(self._load_pair, request)
        if self._replica.snapshot.released and not request.skip_canary:
            await self._releaser.wait_for_reports()
        while (base := await self._replica.read_snapshot()).state.get_request_result(request.request_id) is None:
            self._leadership.check_can_commit()
            if self._awaits_resumed_import(base.state, request):  # That import needs this importer.
                raise RetryLaterError(f"the trial of generation {base.state.interrupted_import} starts again first")
            is_resumed = request.request_id.startswith(RESUMED_REQUEST_PREFIX)
            stored = base.manifests.get((base.state.interrupted_import or 0) if is_resumed else request.promoted_shadow)
            command = Command(operator, request, stored, is_promotion=bool(request.promoted_shadow))
            check_command(base.state, self._context.fleet, command)
            canary = base.state.release.canary
            if not (canary or base.state.release.staged) or request.skip_canary:
                with contextlib.suppress(ConflictError):
                    await self._commit_pair(base, pair, request, command)
            elif (queued := base.state.queued_import) is None:  # Only a queued import can be superseded.
                if not is_resumed:
                    _check_no_hold(base.state)
                    _check_unpaused_canary(base.state)
                with contextlib.suppress(ConflictError):
                    await self._queue_import(base, request, operator)
            else:
                if queued.start_count and queued.request == request:  # Its models have loaded in this process.
                    state = replace(base.state, queued_import=replace(queued, start_count=0))
                    with contextlib.suppress(ConflictError):
                        await self._replica.commit_state(base, state)
                await self._wait_for_trial()

    async def _wait_for_trial(self) -> None:
        self._is_waiting = True
        await asyncio.sleep(self._context.fleet.release.heartbeat_interval_s)
        if not self._is_waiting:
            raise RetryLaterError(
                "a later `publish --skip-canary` runs first, and supersedes this import if it commits"
            )
        self._is_waiting = False

    async def _queue_import(self, base: Snapshot, request: PublishRequest, operator: Operator) -> None:
        """Commit the request, so that the import continues after a failover even if no command repeats it."""
        refs = tuple(await asyncio.to_thread(self._list_blobs, request))
        queued = QueuedImport(request, operator.id, refs, certificate_ids=operator.certificate_ids)
        proposal = Proposal(base.record.version, frozenset(queued.blobs))
        await self._replica.blobs.pin_proposal(proposal)
        await self._replica.blobs.replicate_proposal(proposal)
        await self._replica.commit_state(base, replace(base.state, queued_import=queued))

    def _load_pair(self, request: PublishRequest) -> ModelPair:
        blobs = self._replica.blobs.local
        for ref in self._list_blobs(request):
            if blobs.has_blob(ref) and len(blobs.map_blob(ref)) != ref.size_bytes:
                raise InputError(f"blob {ref.sha256} does not have the declared size of {ref.size_bytes} bytes")
        pair = ModelPair(load_model(blobs, request.tower_spec), load_model(blobs, request.hub_spec), request.gates)
        self._admission.evaluate_models(check_model_pair, pair)
        check_action_costs(pair.schema)
        return pair

    async def _plan_rollout(self, state: CoreState, request: PublishRequest) -> Rollout | None:
        if request.plan is None:
            return resume_rollout(state) if request.request_id.startswith(RESUMED_REQUEST_PREFIX) else None
        if request.skip_canary or not state.release.released:
            raise InputError("--canary, --hold and --shadow need a released generation, and exclude --skip-canary")
        self._releaser.check_rollouts_supported(state)
        inputs = request.plan, state.next_generation, self._context.fleet, self._releaser.list_busy_towers()
        return await asyncio.to_thread(start_rollout, *inputs)

    async def _commit_pair(self, base: Snapshot, pair: ModelPair, request: PublishRequest, command: Command) -> None:
        await self._admission.admit_models(base, command, pair)
        blobs, replaced = self._replica.blobs, find_replaced_manifest(base)
        rollout = await self._plan_rollout(base.state, request)
        is_shadow = rollout is not None and rollout.is_shadow
        if (
            is_shadow
            and base.released
            and not pair.schema.can_score_rows(await read_schema(base.released, blobs.read_blob))
        ):
            raise InputError(
                "--shadow needs the inputs and the classes of the released generation; use --canary --hold"
            )
        if base.released and request.base_schema:
            schema = await read_schema(base.released, blobs.read_blob)
            if compute_schema_hash(schema) != request.base_schema and schema != pair.schema:
                raise InputError(
                    f"generation {base.released.number} was released with another schema after `publish` had started. "
                    "Publish the pair again, so that it inherits from that schema and is checked against it"
                )
        samples, current, trusted_rows = await self._replica.read_samples(base), None, None
        if not request.skip_validation:
            if samples is None and base.state.samples is not None and blobs.has_peers:
                try:
                    samples = await blobs.read_blob(base.state.samples)
                except CallError as error:
                    if not blobs.is_loss(error):  # Without them, the validation is deferred.
                        raise
            current = await blobs.load_pair(base.released) if base.released else None
            trusted_rows, base = await read_trusted_rows(self._replica, base, (current or pair).schema, pair.schema)
            if request.unproven_types:
                evidence = pair, request.unproven_types, samples, trusted_rows
                await asyncio.to_thread(lambda: self._admission.evaluate_models(check_class_evidence, *evidence))
        elif base.released and base.state.validation_rows:
            with contextlib.suppress(CallError, InputError):  # This only records the schema of the trusted rows.
                schema = await read_schema(base.released, blobs.read_blob)
                _, base = await read_trusted_rows(self._replica, base, schema)
        if request.promoted_shadow and base.released and not current:  # For the count of changed actions.
            current = await blobs.load_pair(base.released)
        inputs = pair, current, samples, self._context.fleet.learning, trusted_rows, request.skip_validation
        released_gates = base.released.gates if base.released else ()
        is_validated, gates, changes, compared_types = await asyncio.to_thread(
            lambda: self._admission.evaluate_models(_validate_pair, *inputs, released_gates, request.removed_types)
        )
        self._action_changes = {request.request_id: changes}
        tower = await self._pack_model(base, pair.tower, request.request_id, for_hub=False)
        hub = await self._pack_model(base, pair.hub, request.request_id, for_hub=True)
        pair = ModelPair(tower.model, hub.model, tuple(replace_teacher(gate, tower.model) for gate in gates))
        request = replace(
            request, tower_spec=compute_spec_ref(pair.tower.spec), hub_spec=compute_spec_ref(pair.hub.spec)
        )
        repeated, ledger = await self._read_inherited_ledger(base, pair)
        lineage = base.state.next_generation
        if base.released is None or request.skip_canary:
            transition: Transition = partial(CoreState.release_head, lineage=lineage)
        else:
            transition = self._releaser.plan_trial(lineage, compute_spec_ref(pair.hub.spec) != base.released.hub.spec)

        def release_generation(state: CoreState) -> CoreState:
            if compared_types:
                state = state.update_record(lineage, comparison=Comparison(base.state.release.released, compared_types))
            state = state.update_release(rollout=rollout)
            if rollout and is_shadow:
                return state.update_record(
                    lineage, verdict="withheld", reason=f"shadow run on {rollout.waves[0].selector}"
                )
            return transition(state)

        has_same_schema = await self._has_schema(replaced, pair.schema)
        provenance = derive_provenance(request, replaced, lineage, has_same_schema=has_same_schema)
        if not request.skip_validation or (command.stored and not has_skipped_validation(base.state, command.stored)):
            provenance = replace(provenance, trusted_rows_hash=get_trusted_rows_hash(base.state))
        successor = Successor(
            kind="import",
            cause=f"{_describe_command(request)} by {command.operator.id}",
            lineage=lineage,
            pair=pair,
            packages=(tower.packages, hub.packages),
            weights_parent=repeated,
            ledger=ledger,
            samples=samples,
            release_generation=release_generation,
            request_id=request.request_id,
            provenance=provenance,
        )
        state = self._releaser.add_current_scores(base.state) if is_shadow else self._releaser.close_record(base).state
        if request.skip_canary and (queued := state.queued_import):
            state = replace(state, queued_import=None, superseded_request_id=queued.request.request_id)
        needs_validation = not is_validated or base.is_comparison_deferred(state.release.released)
        if needs_validation and is_shadow:  # A rollback to it starts the validation.
            state = replace(state, inactive_validations=(*state.inactive_validations, lineage))
        elif needs_validation:
            baseline = None if request.skip_canary else state.trial_baseline or state.release.released or None
            state = replace(state, unvalidated_imports=state.unvalidated_imports | {state.next_generation: baseline})
            if state.suspect_ancestors.get(state.release.released) in state.unvalidated_imports:
                state = replace(state, suspect_ancestors=state.suspect_ancestors | {lineage: lineage})
        await self._replica.commit_generation(base.replace_state(state), successor)

    async def _pack_model(self, base: Snapshot, model: Model, request_id: str, *, for_hub: bool) -> PackedModel:
        """This follows the validation, which compares the reduced precision with the weights that were published."""
        blobs, spec_ref = self._replica.blobs, compute_spec_ref(model.spec)
        specs = {number: (item.hub if for_hub else item.tower).spec for number, item in base.manifests.items()}
        inputs = spec_ref, specs.get(base.state.release.released)
        if spec_ref == inputs[1]:
            return PackedModel(model, {})

        def build_packages() -> tuple[PackedModel, list[BlobRef]]:
            grids = (
                {} if model.spec.precision == "float32" else self._admission.evaluate_models(find_weight_grids, model)
            )
            released = None
            with contextlib.suppress(MissingBlobError):
                released = load_model(blobs.local, inputs[1]) if inputs[1] else None
            packed = pack_model(model, grids, released, is_committed=spec_ref in specs.values())
            return packed, [*packed.model.spec.list_blobs(), *map(compute_blob_ref, packed.packages.values())]

        if for_hub not in self._packed_models or self._packed_models[for_hub][0] != inputs:
            packed, refs = await asyncio.to_thread(build_packages)
            await blobs.pin_import(request_id, refs, is_cumulative=True)  # This refuses what would fill the disk.
            self._packed_models[for_hub] = inputs, packed
        return self._packed_models[for_hub][1]

    async def _has_schema(self, manifest: Manifest | None, schema: Schema) -> bool:
        """Return False if no core node holds the schema of `manifest`, because an import may be what repairs that."""
        try:
            return manifest is not None and await read_schema(manifest, self._replica.blobs.read_blob) == schema
        except CallError as error:
            if not self._replica.blobs.is_loss(error):
                raise
            return False

    async def _read_inherited_ledger(self, base: Snapshot, pair: ModelPair) -> tuple[Manifest | None, Ledger]:
        """Return a generation that `pair` repeats and its ledger, or an empty ledger if no core node holds any."""
        for manifest in _list_repeated_generations(base, pair):
            try:
                return manifest, await self._replica.read_ledger(base, manifest)
            except CallError as error:
                if not self._replica.blobs.is_loss(error):
                    raise
        return None, Ledger()


def format_resumed_request_id(state: CoreState) -> str:
    """A command on the trusted rows changes the ID, so that an import which they have refused is tried again."""
    rows_sequence = get_command_sequence(state.release, VALIDATION)
    return f"{RESUMED_REQUEST_PREFIX}{state.interrupted_import}-{state.min_generation}-{rows_sequence}"


def _validate_pair(
    pair: ModelPair,
    current: ModelPair | None,
    samples: bytes | None,
    settings: LearningSettings,
    trusted_rows: bytes | None,
    skip_validation: bool,
    released_gates: tuple[Gate, ...],
    removed_types: tuple[DecisionType, ...],
) -> tuple[bool, tuple[Gate, ...], ActionChanges | None, tuple[TypeComparison, ...]]:
    """Return whether `pair` was validated on labelled rows, its gates with their row encodings, and what it changes."""
    recent = decode_state(samples).get_rows(pair)[: compute_import_row_limit(pair)]
    pair = inherit_class_weights(pair, released_gates, recent.rows)
    is_validated = not skip_validation and validate_import(
        pair, current, samples, settings, trusted_rows, removed_types=removed_types
    )
    changes = count_fleet_changes(pair, current, samples, trusted_rows) if current else None
    pair = validate_import_precision(pair, samples, skip_validation)
    compared_types = compare_with_parent(pair, current, decode_state(samples)) if current else ()
    return is_validated, complete_fallback_models(pair, recent.rows, trusted_rows).gates, changes, compared_types


def _describe_command(request: PublishRequest) -> str:
    if request.promoted_shadow:
        return f"promote of generation {request.promoted_shadow}"
    options = {"--skip-validation": request.skip_validation, "--skip-canary": request.skip_canary}
    if plan := request.plan:
        options |= {
            f"--{'shadow' if plan.is_shadow else 'canary'} {plan.selector}": bool(plan.selector),
            "--hold": plan.is_held,
        }
    return " ".join(["publish", *(name for name, is_set in options.items() if is_set)])


def _check_free_queue(state: CoreState, request: PublishRequest) -> None:
    """The state holds one waiting import. A second one would neither outlast its command nor be superseded."""
    queued = state.queued_import
    if request.skip_canary or (queued and queued.request == request) or state.get_request_result(request.request_id):
        return
    _check_no_hold(state)
    if queued:
        _check_unpaused_canary(state)
        raise InputError(
            f"an import by {queued.operator_id} already waits for a trial; "
            "publish again once it has committed, or supersede it with --skip-canary"
        )


def _check_no_hold(state: CoreState) -> None:
    if (rollout := state.get_open_rollout()) and rollout.is_held:
        raise InputError(f"generation {rollout.generation} is held; `promote` it or roll it back first")


def _check_unpaused_canary(state: CoreState) -> None:
    if (canary := state.release.canary) and state.paused:
        raise InputError(f"generation {canary} is a paused canary; resume releases or roll it back first")


def _list_repeated_generations(base: Snapshot, pair: ModelPair) -> list[Manifest]:
    """Return the retained generations with the tower model of `pair`, whose deltas the import therefore contains.

    The import inherits the ledger of the first one. The branch tips come first, because they have the most deltas.
    """
    tower_spec, tips = compute_spec_ref(pair.tower.spec), base.state.branch_tips
    final = [key for key in base.state.retained if key not in base.state.release.pending_folds]
    candidates = [base.manifests[key] for key in final if base.manifests[key].tower.spec == tower_spec]
    return sorted(
        candidates, key=lambda item: (item.number in tips, item.ledger != EMPTY_LEDGER, item.number), reverse=True
    )
