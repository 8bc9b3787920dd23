"""Decides when the core needs a new epoch, and takes it through the phases of a recovery."""

import asyncio
import contextlib
import math
from enum import Enum

from cellcascade.core.audit import log_command
from cellcascade.core.fleet_status import FleetStatus
from cellcascade.core.polling import repeat_step
from cellcascade.core.quorum.client import QuorumClient
from cellcascade.core.quorum.writer import QuorumWriter
from cellcascade.core.recovery.generation_fetcher import GenerationFetcher
from cellcascade.core.recovery.hub_recovery import Attempt, HubRecovery
from cellcascade.core.recovery.survey import Survey
from cellcascade.core.store.etcd.membership import GET_MEMBER_STATUS, Running
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.replicated_blobs import list_peer_ids
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.errors import InputError
from cellcascade.generation import epochs
from cellcascade.generation.manifest import Release
from cellcascade.generation.quorum import (
    Answers,
    Coverage,
    Promise,
    Records,
    StoreRequest,
    list_members,
)
from cellcascade.generation.recovery_messages import (
    EXCLUDE_HUBS,
    SKIP_LOST_NUMBERS,
    Exclusion,
    FirstImport,
    RecoveryStatus,
)
from cellcascade.generation.waiting import SYNC_ERRORS
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import CallError, Empty, Peer, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.storage.watermarked_file import Freshness

HUBS_CONDITION = "awaiting_hubs"
REPLACED_CONDITION = "core_replaced"
GRACE_POLL_COUNT = 3
"""With a quorum, the survey waits this many poll intervals for the other machines, which may hold a newer release."""
NEW_FLEET_GRACE_S = 10.0
UNLISTED_CALL_TIMEOUT_S = 60.0


class Phase(Enum):
    """Each phase ends with the stated fact. A failure returns to SURVEY."""

    SURVEY = "reading the hubs' records"
    """A recovery quorum of the newest set of hubs answers."""
    FENCE = "fencing earlier cores"
    """That quorum has stored a new promise. Its answers include everything that an earlier core can ever confirm."""
    MERGE = "comparing the core's generations with those of the hubs"
    """The core holds the models of the merged state."""
    CLAIM = "claiming generation numbers"
    """The quorum has stored the new epoch, and the core has committed the merged state in it."""


class RecoveryCoordinator:
    def __init__(
        self,
        context: NodeContext,
        transport: Transport,
        router: Router,
        replica: Replica,
        leadership: Leadership,
        client: QuorumClient,
        writer: QuorumWriter,
        fleet_status: FleetStatus,
        keyring: Keyring,
    ) -> None:
        self._context = context
        self._transport = transport
        self._replica = replica
        self._leadership = leadership
        self._client = client
        self._writer = writer
        self._fleet_status = fleet_status
        self._keyring = keyring
        self._attempt = Attempt(-1, Promise())
        self._last_error = ""
        self._excluded_ids: set[str] = set()
        """The hubs that an operator has excluded from the open recovery."""
        self._required_number = 0
        """A number of a backup, above which the core must continue."""
        self._backup_sequence = 0
        self._has_newer_hub = False
        self._quorum_since_s = self._first_command_s = self._first_import_s = math.inf
        self._replaced_epoch = 0
        """The last epoch of this core from which another core has recovered."""
        leadership.suspension = "the site has just started"
        router.add_handler(EXCLUDE_HUBS, self._exclude_hubs)
        router.add_handler(SKIP_LOST_NUMBERS, self._skip_lost_numbers)

    async def run(self) -> None:
        await repeat_step(self._context, self._check_state, "commits_suspended")

    def is_outdated(self) -> bool:
        """Return whether the core has lost commits, or cannot prove that it has not."""
        return self._has_newer_hub or self._is_replaced() or not self._replica.snapshot.is_current

    def _is_replaced(self) -> bool:
        return self._replica.snapshot.state.min_generation == self._replaced_epoch

    def require_epoch_above(self, release: Release, is_own_fleet: bool) -> None:
        """Raise RetryLaterError until the core's numbers and sequences are above those of `release`, a backup's.

        The commands of a rebuilt fleet are later than all of the backup. With `is_own_fleet`, the core may have booted
        from an image, whose commands the backup has replaced.
        """
        state = self._replica.snapshot.state
        if release.sequence > state.release.sequence or release.head >= state.next_generation:
            self._required_number = max(self._required_number, epochs.find_highest_number([release]))
            self._backup_sequence = max(self._backup_sequence, 0 if is_own_fleet else release.sequence)
            raise RetryLaterError("the core needs a recovery quorum of hubs to continue above the backup's numbers")

    async def _check_state(self) -> None:
        is_leader = self._leadership.is_leader()
        answers = dict(self._client.answers) if is_leader else {}
        base, survey = self._replica.snapshot, self._build_survey(self._replica.snapshot, answers)
        if self.is_outdated() or self._is_recovery_due(base, survey):
            base = await self._replica.read_snapshot()  # It follows the answers, so a newer one proves a lost commit.
            survey = self._build_survey(base, answers)
        self._set_newer_hub(base, survey)
        if base.is_current and survey.has_successor():
            self._replaced_epoch = base.state.min_generation
        explanation = (
            "another core has recovered from the hubs, so this one commits nothing; stop one of them, and to continue "
            "with this one, run `cellcascade exclude HUB` with any hub"
        )
        is_stopped = self._is_replaced() and not self._excluded_ids
        self._context.set_condition(REPLACED_CONDITION, explanation if is_stopped else None)
        if is_stopped:  # A recovery would fence the other core, and the two would take turns forever.
            self._leadership.suspension = explanation
        elif not (self.is_outdated() or (is_leader and self._is_recovery_due(base, survey))):
            self._excluded_ids, self._quorum_since_s, self._last_error = set(), math.inf, ""
            self._suspend_commits(None)
        elif not is_leader:
            self._suspend_commits("waiting for the leading site to recover from the hubs")
        elif obstacle := await self._find_obstacle(base, survey):
            self._suspend_commits(obstacle if self.is_outdated() else None)
        else:
            try:
                await self._recover_state(base, survey)
            except SYNC_ERRORS as error:
                self._last_error = f"; the last attempt failed: {error}"
                self._enter_phase(Phase.SURVEY)
                raise
            finally:
                if not self.is_outdated():
                    self._suspend_commits(None)

    def _build_survey(self, base: Snapshot, answers: Answers) -> Survey:
        """A restore repeats the exclusions of the last recovery, whose hubs may be gone for good."""
        excluded_ids, read_back = set(self._excluded_ids), base.state.release.read_back
        is_restoring = base.is_current and base.state.min_generation <= self._required_number
        if is_restoring and read_back and read_back.is_forced:
            excluded_ids.update(base.state.unread_hub_ids)
        return Survey(self._context.fleet, self._keyring, base.state, answers, excluded_ids)

    def _set_newer_hub(self, base: Snapshot, survey: Survey) -> None:
        has_newer_hub = survey.highest.sequence > base.state.release.sequence
        if has_newer_hub and not self._has_newer_hub:
            heads = {"head": base.state.release.head, "hub_head": survey.highest.head}
            self._context.log.emit_event("core_state_lost", "error", **heads)
        self._has_newer_hub = has_newer_hub

    def _is_recovery_due(self, base: Snapshot, survey: Survey) -> bool:
        """Unless it is outdated, the core keeps running until the quorum for such a recovery is connected."""
        state = base.state
        return (
            not state.promise.ballot
            or bool(self._excluded_ids)
            or survey.has_missed_records()
            or state.min_generation <= self._required_number
            or epochs.count_remaining_numbers(state.min_generation, state.next_generation) < epochs.BLOCK_SIZE // 4
        )

    async def _find_obstacle(self, base: Snapshot, survey: Survey) -> str | None:
        """Return what the survey still waits for."""
        context, now_s = self._context, asyncio.get_running_loop().time()
        try:
            self._replica.check_format()
        except RetryLaterError as error:
            return str(error)
        if context.unlisted_hub_ids:
            return (
                f"the core's settings lack {', '.join(sorted(context.unlisted_hub_ids))}, which may hold a newer "
                "generation; run `cellcascade fleet push`, or copy the current fleet file to the core nodes"
            )
        # Without a readable quorum, only the fleet file says which hubs may know more, and it may be old too.
        trusts_fleet_file = bool(survey.highest.sequence) and not (survey.has_readable_quorum() or self._excluded_ids)
        if trusts_fleet_file and (machine_ids := self._list_unlisted_callers()):
            return (
                f"the core's settings lack {', '.join(machine_ids)}, whose hubs may hold newer commands; run "
                "`cellcascade fleet push`, or stop those machines if they have been removed"
            )
        if survey.is_new_fleet() and now_s > self._first_command_s + NEW_FLEET_GRACE_S:
            self._excluded_ids.update(survey.list_awaited_hubs())
        if not survey.is_sufficient(survey.coverage):
            self._quorum_since_s = math.inf
            remedy = self._client.advise_hub_upgrade(awaited_ids := survey.list_awaited_hubs())
            return (
                f"waiting for {', '.join(awaited_ids)}: a recovery needs more than half of the hubs, each with two "
                "machines (all three if they have rebooted); "
                f"{remedy or 'connect them, or run `cellcascade exclude HUB`'}"
            )
        if survey.revocations_version > context.revocations_version:
            return f"waiting for settings version {survey.revocations_version}, whose revocations the hubs hold"
        may_be_behind = self._has_newer_hub or (base.head and not base.is_current and survey.is_forced())
        if may_be_behind and (node_id := await self._find_absent_node(base)):
            return (
                f"waiting for {node_id}: hubs may hold a newer release than the other core nodes, so it may hold newer "
                "data; start it, or a replacement with an empty disk"
            )
        self._quorum_since_s = min(self._quorum_since_s, now_s)
        start_s = self._quorum_since_s + GRACE_POLL_COUNT * context.fleet.distribution.poll_interval_s
        if survey.answers.keys() >= context.fleet.machines_by_id.keys() and not trusts_fleet_file:
            start_s = -math.inf
        return Phase.SURVEY.value + self._last_error if now_s < start_s else None

    def _list_unlisted_callers(self) -> list[str]:
        context, min_time_s = self._context, asyncio.get_running_loop().time() - UNLISTED_CALL_TIMEOUT_S
        recent_ids = {key for key, time_s in context.unlisted_call_times_s.items() if time_s > min_time_s}
        return sorted(recent_ids - context.fleet.machines_by_id.keys())

    async def _find_absent_node(self, base: Snapshot) -> str | None:
        """Return a core node that has not offered its checkpoint. It may hold what hubs do not, such as pins."""
        peer_ids = list_peer_ids(self._context) if base.record.freshness is not Freshness.OUTDATED else []
        absent_ids = set(peer_ids)
        for peer_id in peer_ids:
            with contextlib.suppress(CallError):
                status = (await self._transport.call_method(peer_id, GET_MEMBER_STATUS, Empty())).status
                if not (isinstance(status, Running) and status.has_quorum):
                    continue
                # The status may be that of an earlier cluster. A cluster whose state is not current takes no member.
                if status.bootstrap and status.bootstrap.state.epoch == base.record.epoch:
                    absent_ids.difference_update(status.bootstrap.node_ids or peer_ids)
                elif status.bootstrap is None and base.is_current:  # It has joined through the other two nodes.
                    absent_ids.clear()
        return min(absent_ids, default=None)

    async def _recover_state(self, base: Snapshot, survey: Survey) -> None:
        context = self._context
        if self._attempt.base_version != base.record.version or self._attempt.promise < survey.records.promise:
            self._attempt = Attempt(base.record.version, await self._select_promise(base, survey))
        attempt = self._attempt

        self._enter_phase(Phase.FENCE)
        fenced = await self._client.store_records(StoreRequest(Records(attempt.promise)), survey.is_reached, {})
        survey = self._build_survey(base, {**survey.answers, **fenced})
        if not survey.is_reached(Coverage(context.fleet, fenced)):
            raise RetryLaterError("the fence has revealed other hubs that it must reach")
        if survey.revocations_version > context.revocations_version:
            raise RetryLaterError("the fence has revealed newer revocations")
        highest_number = max(survey.find_highest_number(attempt.epoch), self._required_number)
        is_drawn = attempt.first_skipped and attempt.epoch > highest_number
        if self._may_miss_epochs(survey, attempt.epoch) and not is_drawn:
            attempt.epoch = epochs.draw_forced_epoch(highest_number, context.random)
            attempt.first_skipped = epochs.select_epoch(max(highest_number, 1))  # No epoch precedes the first.
        elif attempt.epoch <= highest_number:
            attempt.epoch, attempt.first_skipped = epochs.select_epoch(highest_number), 0

        async def claim_epoch() -> None:
            self._enter_phase(Phase.CLAIM)
            request = StoreRequest(Records(attempt.promise, attempt.epoch, survey.records.releases))
            incarnations = {machine_id: answer.incarnation for machine_id, answer in fenced.items()}
            await self._client.store_records(request, survey.is_reached, incarnations)

        self._enter_phase(Phase.MERGE)
        fetcher = GenerationFetcher(context, self._replica, self._keyring, survey.answers)
        recovery = HubRecovery(context, self._replica, self._keyring, fetcher, survey, claim_epoch)
        await recovery.recover_state(base, attempt, self._backup_sequence)
        self._backup_sequence = 0
        self._excluded_ids, self._has_newer_hub, self._first_command_s = set(), False, math.inf

    def _may_miss_epochs(self, survey: Survey, own_epoch: int) -> bool:
        """Return whether an earlier core may have claimed a block of which `survey` has no record.

        That is so after an exclusion, and if hubs have lost records: they are empty, or a tower or a backup knows more.
        """
        has_lost_records = bool(survey.highest.head) and not survey.has_readable_quorum()
        has_lost_records |= survey.tower_number >= epochs.select_epoch(survey.highest.head)
        return survey.is_forced() or has_lost_records or self._required_number > survey.find_highest_number(own_epoch)

    async def _select_promise(self, base: Snapshot, survey: Survey) -> Promise:
        """A running core keeps a promise that nothing has fenced, so that a failed attempt stops none of its writes."""
        own, epoch = base.state.promise, survey.highest.min_generation
        if own.ballot and own >= survey.records.promise and not self.is_outdated():
            return own
        is_foreign = survey.highest.sequence and not (base.is_current and epoch == base.state.min_generation)
        if is_foreign and not base.is_current and epoch == base.state.min_generation:
            # An absent node may yet prove this state current, and the core would then stop at its own promise.
            is_foreign = not await self._find_absent_node(base)
            if (await self._replica.read_snapshot()).record.version != base.record.version:
                raise RetryLaterError("the core's state has changed during the survey")
        ballot = 1 + max(own, survey.records.promise).ballot
        return Promise(ballot, self._context.random.getrandbits(63), epoch if is_foreign else 0)

    def _enter_phase(self, phase: Phase) -> None:
        self._suspend_commits(phase.value + self._last_error)

    def _suspend_commits(self, reason: str | None) -> None:
        self._leadership.suspension = reason
        self._context.set_condition(HUBS_CONDITION, reason if self._leadership.is_leader() else None)

    def record_call(self) -> None:
        """Once an operator waits, a new fleet waits for its last machines only for NEW_FLEET_GRACE_S."""
        self._first_command_s = min(self._first_command_s, asyncio.get_running_loop().time())

    async def _skip_lost_numbers(self, peer: Peer, request: FirstImport) -> Empty:
        state, number = self._replica.snapshot.state, epochs.UNSEEN_BLOCK_COUNT * epochs.BLOCK_SIZE
        if not state.release.head and state.min_generation <= number:
            if request.is_unpublished and not self._required_number and self._are_all_towers_new():
                return Empty()
            self._required_number = max(self._required_number, number)
            raise RetryLaterError("the core needs a recovery quorum of hubs to skip the numbers that towers may have")
        return Empty()

    def _are_all_towers_new(self) -> bool:
        """Return whether every tower has reported that it has no generation. Raise RetryLaterError for a while."""
        nodes, now_s = self._fleet_status.get_known_nodes(), asyncio.get_running_loop().time()
        towers = self._context.fleet.towers_by_id
        self._first_import_s = min(self._first_import_s, now_s)
        if (absent_ids := towers.keys() - nodes.keys()) and now_s < self._first_import_s + NEW_FLEET_GRACE_S:
            raise RetryLaterError(f"waiting for {len(absent_ids)} towers to report that they have no generation")
        return not absent_ids and not any(nodes[key].newest.generation for key in towers)

    async def _exclude_hubs(self, peer: Peer, exclusion: Exclusion) -> RecoveryStatus:
        self._leadership.check_leader()
        base = await self._replica.read_snapshot()
        survey = self._build_survey(base, self._client.answers)
        known_ids = {*self._context.fleet.hubs_by_id, *list_members(survey.hub_sets)}
        if unknown_ids := sorted(set(exclusion.hub_ids) - known_ids):
            raise InputError(f"the fleet has no hub {', '.join(unknown_ids)}")
        is_blocked = exclusion.hub_ids and self._writer.describe_missing_quorum()
        if not (self.is_outdated() or is_blocked or self._is_recovery_due(base, survey)):
            return RecoveryStatus(False, [], base.state.min_generation)
        if new_ids := sorted(set(exclusion.hub_ids) - self._excluded_ids):
            self._excluded_ids.update(new_ids)
            log_command(self._context.log, peer.node_id, "exclude", hubs=new_ids)
        survey = self._build_survey(base, self._client.answers)
        awaited_ids = [] if survey.is_sufficient(survey.coverage) else survey.list_awaited_hubs()
        return RecoveryStatus(True, awaited_ids, base.state.min_generation)
