"""Writes each release of a running core to the hubs, changes their set, and tells what a write quorum stores."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial

from cellcascade.core.policy.state import NO_RELEASE, CoreState
from cellcascade.core.polling import repeat_step
from cellcascade.core.quorum.client import QuorumClient
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.generation.chain import list_generations_in_force
from cellcascade.generation.manifest import HubSets, Release
from cellcascade.generation.quorum import (
    MAX_HOLD_S,
    Coverage,
    Promise,
    Records,
    StoreRequest,
    get_hub_sets,
    list_members,
)
from cellcascade.generation.recovery_messages import (
    CONFIRM_REMOVAL,
    CONFIRM_REQUEST,
    Confirmation,
    ConfirmationProgress,
    Exclusion,
)
from cellcascade.generation.registry_messages import COMMIT_MOVES
from cellcascade.generation.signing import sign_record
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import Empty, Peer, RejectedError, RetryLaterError, Router
from cellcascade.node.context import NodeContext
from cellcascade.node.notifier import Notifier

CONDITION_NAME = "no_hub_quorum"
CONFIRMATION_HOLD_S = 1.0
ABSENCE_POLL_COUNT = 6
"""After a restart or a failover, the hubs need up to this many poll intervals to answer."""
FOLD_WRITE_TIMEOUT_S = 2.0
"""The write that awaits a new fold also stores its release. After this time, the release gets a write of its own."""
REMOVAL_TIMEOUT_S = 300.0
"""A hub that has left the set joins again after this time, unless a push has removed it from the fleet file."""


@dataclass
class _Progress:
    """What a write quorum has stored under one promise."""

    promise: Promise
    sequence: int = 0
    generations: set[int] = field(default_factory=set)


class QuorumWriter:
    def __init__(
        self,
        context: NodeContext,
        router: Router,
        replica: Replica,
        leadership: Leadership,
        client: QuorumClient,
        keyring: Keyring,
    ) -> None:
        self.progress_changed = Notifier()
        self._context = context
        self._replica = replica
        self._leadership = leadership
        self._client = client
        self._keyring = keyring
        self._progress = _Progress(Promise())
        self._blocked_since_s = math.inf
        self._deferred_release, self._deferral_end_s = NO_RELEASE, 0.0
        """The first release that had the last pending fold as its head, and until when it needs no write of its own."""
        self._removal_deadlines_s: dict[str, float] = {}
        """By ID, the hubs that a push is about to remove."""
        router.add_handler(CONFIRM_REQUEST, self._confirm_request)
        router.add_handler(CONFIRM_REMOVAL, self._confirm_removal)
        router.add_handler(COMMIT_MOVES, self._commit_moves)

    async def run(self) -> None:
        """Separate loops, because a download of weights must not delay the confirmation of a command, or a fold."""
        await_groups: list[Callable[[], Awaitable[None]]] = [
            partial(self._await_generations, index) for index in range(len(_group_generations(NO_RELEASE)))
        ]
        async with asyncio.TaskGroup() as tasks:
            for step in (self._write_release, *await_groups, self._change_hub_set):
                tasks.create_task(repeat_step(self._context, step, "quorum_write_failed", self._create_wait()))

    def is_release_stored(self, state: CoreState) -> bool:
        return self._progress.promise == state.promise and self._progress.sequence >= state.release.sequence

    def is_generation_stored(self, state: CoreState, number: int) -> bool:
        """Return whether a write quorum stores generation `number`, and a release that names it."""
        return self._progress.promise == state.promise and number in self._progress.generations

    def describe_missing_quorum(self) -> str | None:
        state, coverage = self._replica.snapshot.state, self._client.get_coverage()
        hub_sets = get_hub_sets(state.release, self._context.fleet)
        if state.promise.ballot and coverage.can_write(hub_sets):
            return None
        present_ids = coverage.writable_ids if state.promise.ballot else coverage.readable_ids
        awaited_ids = [key for key in list_members(hub_sets) if key not in present_ids]
        remedy = self._client.advise_hub_upgrade(awaited_ids)
        return (
            f"waiting for {', '.join(awaited_ids) or 'the hubs'}: commands are confirmed, and folds released, once "
            f"half of the hubs store them; {remedy or 'if hubs are gone for good, run `cellcascade exclude HUB`'}"
        )

    def _create_wait(self) -> Callable[[float], Awaitable[object]]:
        """Return a wait that ends at once if the release has changed since the previous one ended."""
        sequence = 0

        async def wait_for_release(timeout_s: float) -> None:
            nonlocal sequence
            replica = self._replica
            await replica.snapshot_changed.wait_until(
                lambda: replica.snapshot.state.release.sequence != sequence, timeout_s
            )
            sequence = replica.snapshot.state.release.sequence

        return wait_for_release

    async def _write_release(self) -> None:
        now_s, unfilled = asyncio.get_running_loop().time(), self._client.list_unfilled_machines()
        is_due = self._leadership.can_commit() and not self.is_release_stored(self._replica.snapshot.state)
        problem = self.describe_missing_quorum() if self._leadership.can_commit() else None
        self._blocked_since_s = min(self._blocked_since_s, now_s) if problem else math.inf
        self._context.set_condition(CONDITION_NAME, problem if self._is_blocked() else None)
        if unfilled and self._can_write():
            await self._store_snapshot(await self._replica.read_snapshot(), unfilled=unfilled)
        elif is_due and not self._defer_release(self._replica.snapshot.state.release, now_s):
            await self._store_snapshot(self._replica.snapshot)

    def _defer_release(self, release: Release, now_s: float) -> bool:
        """Return whether `release` only commits a fold. Any later one may have a command, and is written at once."""
        if release.head in release.pending_folds and release.head != self._deferred_release.head:
            self._deferred_release, self._deferral_end_s = release, now_s + FOLD_WRITE_TIMEOUT_S
        return release.sequence == self._deferred_release.sequence and now_s < self._deferral_end_s

    async def _await_generations(self, group_index: int) -> None:
        for number in _group_generations(self._replica.snapshot.state.release)[group_index]:
            state = self._replica.snapshot.state
            if number in self._list_awaited_generations() and not self.is_generation_stored(state, number):
                await self._store_snapshot(self._replica.snapshot, (number,))

    def _list_awaited_generations(self) -> list[int]:
        return [number for group in _group_generations(self._replica.snapshot.state.release) for number in group]

    async def _change_hub_set(self) -> None:
        """Follow the fleet file. A new hub is in the new set only while it counts, so it blocks no write.

        The old set has every confirmed write, so replacing an unfinished change needs no quorum of the new one.
        """
        base, coverage = self._replica.snapshot, self._client.get_coverage()
        listed_ids, now_s = self._context.fleet.hubs_by_id.keys(), asyncio.get_running_loop().time()
        self._removal_deadlines_s = {
            key: end_s for key, end_s in self._removal_deadlines_s.items() if key in listed_ids and now_s < end_s
        }
        hub_sets = base.state.release.hub_sets
        if not (self._leadership.can_commit() and hub_sets and coverage.can_write(hub_sets[:1])):
            return
        if self._context.unlisted_hub_ids:
            return
        target = tuple(sorted({*hub_sets[0], *coverage.writable_ids} & (listed_ids - self._removal_deadlines_s)))
        if not target or hub_sets == (target,):
            return
        changed: HubSets = (target,)
        if hub_sets[1:] == (target,):
            if not await self._store_all_generations(base, hub_sets):
                return
        elif hub_sets[0] != target:
            changed = (hub_sets[0], target)
        await self._replica.commit_state(base, base.state.update_release(hub_sets=changed))
        self._context.log.emit_event("hub_set_changed", hub_sets=changed)

    async def _confirm_removal(self, peer: Peer, removal: Exclusion) -> Empty:
        """Change the set before the push. The core cannot call a removed hub, and the old set's quorum may need it."""

        def is_removed() -> bool:
            state = self._replica.snapshot.state
            return self.is_release_stored(state) and set(removal.hub_ids).isdisjoint(
                list_members(state.release.hub_sets)
            )

        self._leadership.check_can_commit()
        base = await self._replica.read_snapshot()
        hub_sets = base.state.release.hub_sets
        remaining = (tuple(key for key in hub_ids if key not in removal.hub_ids) for hub_ids in hub_sets)
        if not await self._store_all_generations(base, (*hub_sets, *remaining)):
            raise RetryLaterError("fewer than half of the hubs are connected")
        deadline_s = asyncio.get_running_loop().time() + REMOVAL_TIMEOUT_S
        self._removal_deadlines_s |= dict.fromkeys(removal.hub_ids, deadline_s)
        if not await self.progress_changed.wait_until(is_removed, CONFIRMATION_HOLD_S):
            raise RetryLaterError(f"the hubs have yet to store a set of hubs without {', '.join(removal.hub_ids)}")
        return Empty()

    async def _commit_moves(self, peer: Peer, version: int) -> Empty:
        """A push writes the core's settings last, so a site with `version` can give it to every hub."""
        self._leadership.check_can_commit()
        base = await self._replica.read_snapshot()
        if version > (state := base.state).release.moves_version:
            if version > self._context.fleet.settings_version:
                raise RetryLaterError(f"{self._context.node_id} has yet to receive settings {version}")
            await self._replica.commit_state(base, state := state.update_release(moves_version=version))
        if not await self.progress_changed.wait_until(lambda: self.is_release_stored(state), CONFIRMATION_HOLD_S):
            raise RetryLaterError(f"fewer than half of the hubs have stored the moves of settings {version}")
        return Empty()

    async def _store_all_generations(self, base: Snapshot, hub_sets: HubSets) -> bool:
        numbers = *base.state.release.list_required_generations(), *list_generations_in_force(base.state.release)
        return await self._store_snapshot(base, numbers, hub_sets=hub_sets)

    def _can_write(self) -> bool:
        return self._leadership.can_commit() and self.describe_missing_quorum() is None

    def _is_blocked(self) -> bool:
        timeout_s = ABSENCE_POLL_COUNT * self._context.fleet.distribution.poll_interval_s
        return asyncio.get_running_loop().time() > self._blocked_since_s + timeout_s

    async def _store_snapshot(
        self,
        snapshot: Snapshot,
        generations: tuple[int, ...] = (),
        unfilled: dict[str, int] | None = None,
        hub_sets: HubSets = (),
    ) -> bool:
        """Write the release of `snapshot`, and wait for `generations`. Return False if no quorum is connected."""
        state, release = snapshot.state, snapshot.state.release
        if not (state.promise.ballot and self._leadership.can_commit()):
            return False
        signed = snapshot.signed_release or sign_record(release, self._keyring)
        self._client.set_records(records := Records(state.promise, state.min_generation, (signed,)))
        if not self._can_write():
            return False

        def is_quorum(coverage: Coverage) -> bool:
            return coverage.can_write(hub_sets or release.hub_sets)

        # Hubs download no release that has no generation.
        request = StoreRequest(records, 0, MAX_HOLD_S, release.sequence if release.head else 0, generations)
        await self._client.store_records(request, is_quorum, unfilled or {})
        if state.promise == self._replica.snapshot.state.promise:
            old = self._progress if self._progress.promise == state.promise else _Progress(state.promise)
            numbers = old.generations.union(generations).intersection(self._list_awaited_generations())
            self._progress = _Progress(state.promise, max(old.sequence, release.sequence), numbers)
            self.progress_changed.notify_waiters()
        return True

    async def _confirm_request(self, peer: Peer, request: Confirmation) -> ConfirmationProgress:
        def is_stored() -> bool:
            state = self._replica.snapshot.state
            if request.awaits_import and state.interrupted_import:  # A recovery is about to commit it again.
                return False
            numbers = list_generations_in_force(state.release) if request.awaits_import else []
            numbers += [state.release.released] if request.awaits_weights else []
            if numbers:  # A release that names them has the command. Later ones must not delay a rollback.
                return all(self.is_generation_stored(state, number) for number in numbers)
            return self.is_release_stored(state)

        self._leadership.check_can_commit()
        if self._is_blocked():
            self._client.call_silent_machines()
        await self.progress_changed.wait_until(is_stored, CONFIRMATION_HOLD_S)
        state = (await self._replica.read_snapshot()).state
        self._leadership.check_can_commit()
        if state.get_request_result(request.request_id) is None:
            raise RejectedError("the core has since lost state; check the effect with `cellcascade status`")
        if is_stored():
            return ConfirmationProgress(generation=state.find_resumed_import(request.request_id))
        if self._is_blocked() and (problem := self.describe_missing_quorum()):
            raise RejectedError(problem)
        if request.awaits_import:
            downloads = [answer.download_bytes for answer in self._client.answers.values()]
            return ConfirmationProgress(False, *map(sum, zip(*downloads, strict=True)))
        awaited = f"generation {state.release.released}" if request.awaits_weights else "its release"
        raise RetryLaterError(f"fewer than half of the hubs have stored {awaited}")


def _group_generations(release: Release) -> list[list[int]]:
    """Return the generations that a write quorum must store, in groups that do not wait for each other."""
    groups = [release.released], [release.canary, release.staged], [release.get_shadow()], release.pending_folds
    return [list(filter(None, group)) for group in groups]
