"""Serves the commands that advance a rollout or end a shadow run."""

import asyncio

from cellcascade.core.audit import log_command
from cellcascade.core.policy.state import CoreState
from cellcascade.core.release.admission import Admission, Command, Operator, check_command, has_skipped_validation
from cellcascade.core.release.importer import LONG_POLL_S, Importer
from cellcascade.core.release.releaser import Releaser
from cellcascade.core.release.waves import add_wave
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.errors import InputError
from cellcascade.generation import commands
from cellcascade.generation import operator_messages as messages
from cellcascade.generation.operator_messages import PromoteRequest, PublishProgress, PublishRequest, RolloutPlan
from cellcascade.generation.rollout import Rollout
from cellcascade.link.rpc import Empty, Peer, Router
from cellcascade.model.spec import DecisionType
from cellcascade.node.context import NodeContext


class RolloutService:
    def __init__(
        self,
        context: NodeContext,
        router: Router,
        replica: Replica,
        leadership: Leadership,
        importer: Importer,
        releaser: Releaser,
    ) -> None:
        self._context = context
        self._replica = replica
        self._leadership = leadership
        self._importer = importer
        self._releaser = releaser
        self._admission = Admission(context, replica)
        self._waiting_id = ""
        router.add_handler(messages.PROMOTE, self._promote_import)
        router.add_handler(messages.END_SHADOW, self._end_shadow_run)

    async def _read_snapshot(self) -> Snapshot:
        self._leadership.check_can_commit()
        snapshot = await self._replica.read_snapshot()
        self._leadership.check_can_commit()
        return snapshot

    async def _promote_import(self, peer: Peer, request: PromoteRequest) -> PublishProgress:
        progress = await self._advance_rollout(peer, request)
        if progress.generation:  # Also for a repeated request, because the committing process may have ended.
            self._log_command(peer, "promote", progress.generation, request.selector)
        return progress

    async def _advance_rollout(self, peer: Peer, request: PromoteRequest) -> PublishProgress:
        """Commit nothing until the last wave has passed. The caller repeats its request."""
        base = await self._read_snapshot()
        if generation := base.state.get_request_result(request.request_id):
            return PublishProgress(generation)
        rollout = _get_rollout(base.state, request.first_generation)
        if rollout.is_shadow:
            return await self._start_trial(peer, request, base, rollout.generation)
        if not rollout.is_held:
            raise InputError(f"generation {rollout.generation} is not held; its trial continues by itself")
        operator = Operator(peer.node_id, peer.certificate_ids)
        command = Command(operator, stored=base.manifests.get(rollout.generation), is_promotion=True)
        check_command(base.state, self._context.fleet, command)
        if request.is_held and not request.selector:
            raise InputError(f"generation {rollout.generation} is held already; name the towers of the next wave")
        if not (rollout.has_passed and base.state.release.canary == rollout.generation):
            self._importer.check_resumed_import(base.state)
            if request.selector and request.request_id != self._waiting_id:  # Refuse a wrong selector at once.
                await asyncio.to_thread(add_wave, rollout, request.selector, self._context.fleet)
            self._waiting_id = request.request_id
            await asyncio.sleep(LONG_POLL_S)
            return PublishProgress()
        await self._admission.admit_models(base, command)
        if request.selector:
            wider = await asyncio.to_thread(add_wave, rollout, request.selector, self._context.fleet)
            state = base.state.update_release(rollout=wider)
        else:
            state = base.state.release_head(rollout.generation, is_trial_enforced=True)
        await self._replica.commit_release(base, state.add_request(request.request_id))
        return PublishProgress(rollout.generation)

    async def _start_trial(self, peer: Peer, request: PromoteRequest, base: Snapshot, number: int) -> PublishProgress:
        """Import the shadow's models again, because learned generations may have passed its number."""
        await self._replica.blobs.fetch_generation(manifest := base.manifests[number])
        publication = PublishRequest(
            request.request_id,
            manifest.tower.spec,
            manifest.hub.spec,
            manifest.gates,
            skip_validation=has_skipped_validation(base.state, manifest),
            skip_canary=False,
            label=manifest.provenance.label,
            plan=RolloutPlan(request.selector, is_held=True) if request.selector or request.is_held else None,
            promoted_shadow=number,
            removed_types=tuple(DecisionType),  # The shadow's import has had that check.
        )
        return await self._importer.handle_publish(peer, publication)

    async def _end_shadow_run(self, peer: Peer, request: messages.EndShadowRequest) -> Empty:
        base = await self._read_snapshot()
        if base.state.get_request_result(request.request_id) is not None:
            log_command(self._context.log, peer.node_id, "rollback --shadow")
        else:
            if not (number := base.state.release.get_shadow()):
                raise InputError("no shadow run is in progress")
            state = self._releaser.add_current_scores(base.state).update_release(rollout=None)
            await self._replica.commit_state(base, state.add_request(request.request_id, commands.SHADOW))
            self._log_command(peer, "rollback --shadow", number)
        return Empty()

    def _log_command(self, peer: Peer, command: str, number: int, selector: str = "") -> None:
        model_hash = self._replica.snapshot.get_content_hash(number)
        log_command(
            self._context.log, peer.node_id, command, generation=number, model_hash=model_hash, selector=selector
        )


def _get_rollout(state: CoreState, first_generation: int) -> Rollout:
    if (rollout := state.get_open_rollout()) and rollout.first_generation == first_generation:
        return rollout
    imports = [item for item in state.history if item.kind == "import" and item.generation >= first_generation]
    verdicts = "".join(f"; generation {item.generation} is {item.verdict}: {item.reason}" for item in imports[-1:])
    raise InputError(f"the rollout of generation {first_generation} has ended{verdicts.removesuffix(': ')}")
