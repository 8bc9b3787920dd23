"""Sends a deployment's settings down the tree, follows their progress, and reverts them if they cut nodes off."""

import asyncio
import contextlib
import secrets
import time
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from cellcascade.admin.core_calls import call_majority, call_nodes, format_errors
from cellcascade.admin.core_client import CoreClient
from cellcascade.admin.deployment import Deployment
from cellcascade.admin.packages import build_packages, estimate_fetch_s
from cellcascade.admin.pull import read_pushed_certificates, verify_core_package
from cellcascade.admin.push_state import (
    STATE_FILE,
    OpenPush,
    PushState,
    check_directory,
    list_changed_settings,
    list_moves,
)
from cellcascade.admin.tower_changes import plan_hub_move
from cellcascade.config.fleet import Fleet, Hub, Role
from cellcascade.errors import InputError
from cellcascade.generation.manifest import Release
from cellcascade.generation.quorum import get_hub_sets, has_write_quorum
from cellcascade.link.identity.keyring import encode_signing_key
from cellcascade.link.rpc import CallError, Empty, RejectedError, Transport, UnreachableError
from cellcascade.node.key_cutoff import KeyCutoff
from cellcascade.settings import messages
from cellcascade.settings.encoding import decode_fleet, encode_fleet
from cellcascade.settings.messages import CoreSettings, Package, Settings
from cellcascade.settings.revert import revert_fleet

PROGRESS_INTERVAL_S = 0.25
MAX_LISTED_NODES = 10
DRAINED_REPORT_TIMEOUT_S = 10.0
"""A hub machine reports to each site within this time."""
UNREPORTED_NODE_TIMEOUT_S = 3600.0
"""For this long after an interrupted push, a node of which no site has a report counts as cut off by it."""

ProgressCallback = Callable[[int, Role, int, int], None]
"""Receives the version, a role, the number of its nodes that have confirmed the version, and the number awaited."""


@dataclass(frozen=True)
class PushResult:
    version: int
    confirmed_count: int
    disconnected_ids: list[str]
    """They receive the settings when they return."""
    problems: dict[str, str]
    rotation_pending_ids: list[str]
    """The nodes for which the next step of a key rotation waits."""
    stranded_ids: list[str]
    """The disconnected towers all of whose hubs are removed. They need a copy of their new hub's fleet file."""
    restored_version: int | None = None
    """The `settings_version` of the fleet file, if this push has undone the settings of later versions with it."""


class HubInUseError(InputError):
    """A hub cannot be removed yet."""


class Push:
    def __init__(
        self,
        deployment: Deployment,
        transport: Transport,
        on_progress: ProgressCallback,
        discarded_hub_ids: Collection[str] = (),
    ) -> None:
        """The hubs in `discarded_hub_ids` may be removed with unfolded deltas, which their towers then offer again."""
        self._discarded_hub_ids = discarded_hub_ids
        self._deployment = deployment
        self._transport = transport
        self._on_progress = on_progress
        self._state = deployment.read_state(STATE_FILE, PushState)
        self._progress: dict[str, messages.NodeProgress] = {}
        self._version = deployment.fleet.settings_version
        self._member_ids: set[str] = set()
        self._replaced_ids: set[str] = set()
        """The holders of the certificates that this push revokes. Whatever reports under such an ID cannot confirm."""
        self._is_forced = False
        self._forced_ids: set[str] = set()
        """The towers that get their move although no hub has recorded it."""
        self._rejected_versions: dict[str, int] = {}
        """The confirmed version of each node that has reported a problem with its settings during this command."""
        self._restored_version: int | None = None
        self._registered_counts: dict[str, int] = {}
        self._cutoff, self._cutoff_request_s = KeyCutoff(None), 0.0
        self._standby_trial_ids: set[str] = set()

    async def push_settings(self, force: bool = False, is_restore: bool = False) -> PushResult:
        """Send the fleet file, then each further step of a move or a key rotation that all nodes are ready for.

        With `is_restore`, the file may be an earlier copy, whose values replace those of later pushes.
        """
        deployment, state, self._is_forced = self._deployment, self._state, force
        running = await self._read_core_settings()
        core_fleet = decode_fleet(running.fleet)
        previous = replace(core_fleet, revoked_certificates=core_fleet.revoked_certificates - running.adopted_serials)
        if state.sent_fleet and (sent := decode_fleet(state.sent_fleet)).settings_version > previous.settings_version:
            previous = sent  # The core was restored from before the settings that the other nodes run.
        self._check_earlier_file(previous, is_restore)
        _check_kept_nodes(previous, deployment.fleet)
        if unknown_ids := sorted(set(self._discarded_hub_ids).difference(previous.hubs_by_id, core_fleet.hubs_by_id)):
            raise InputError(f"--discard-hub names {unknown_ids[0]!r}, which is not a hub of the running fleet")
        leaving_ids = await self._check_removed_hubs(previous)
        self._check_deleted_towers(previous)
        await self._read_progress()
        self._forced_ids = self._list_forceable_ids(previous) if force else set()
        await self._check_moves(previous, leaving_ids)
        await self._check_added_towers(previous)
        self._check_added_watermarks(previous)
        if leaving_ids:  # After the checks, because it changes the core's set of hubs.
            await self._confirm_removal(leaving_ids)
        deployment.revoke_removed_nodes(previous)
        unsent_records = deployment.list_issued()[state.sent_record_count :]
        deployment.adopt_revocations(core_fleet, {record.serial for record in unsent_records if record.is_renewal})
        if state.key_step != deployment.authority.step_count:  # The command of that step may have been interrupted.
            deployment.update_shared_keys()
        self._member_ids = deployment.list_unrevoked_node_ids()
        if counts := state.assign_rehome_counts(previous, deployment.fleet, self._registered_counts):
            deployment.change_towers({key: {"rehome_count": count} for key, count in counts.items()})
        self._standby_trial_ids = self._list_moves_to_lost_hubs(previous)
        state.add_moves(previous, deployment.fleet)
        running_fleet, connected_ids = previous, set(self._progress)
        open_push = state.open_push = await self._open_push(previous)
        previous = decode_fleet(open_push.previous_fleet)
        serials = deployment.fleet.revoked_certificates - previous.revoked_certificates
        state.has_unconfirmed_revocations |= bool(serials)
        self._replaced_ids = {key for serial, key in deployment.get_holder_ids().items() if serial in serials}
        self._check_replaced_hubs(core_fleet)
        lost_ids = await self._distribute_fleet(deployment.fleet, previous, open_push.awaited_ids)
        state.unrecorded_watermark_ids = self._select_towers_of_absent_hubs(
            state.unrecorded_watermark_ids, deployment.fleet, self._list_confirmed_ids()
        )
        await self._close_push(lost_ids, connected_ids, previous, running_fleet)
        has_finished_moves = state.remove_moves(self._list_confirmed_ids())
        is_rotating = (force or not state.key_step_pending_ids) and deployment.activate_new_keys()
        if is_rotating:
            lost_ids = await self._distribute_fleet(deployment.fleet, deployment.fleet)
        await self._confirm_revocations()
        result = self._summarize(() if force else lost_ids)
        if has_finished_moves and not is_rotating:  # This version only drops the towers from their former hubs.
            await self._send_fleet(deployment.fleet)
        return result

    async def retire_hub(self, hub_id: str, target_ids: Sequence[str], is_destroyed: bool, force: bool) -> PushResult:
        """Move the towers of `hub_id`, and remove it. A second call continues after an error or an interruption."""
        deployment, self._is_forced = self._deployment, force
        running = decode_fleet((await self._read_core_settings()).fleet)
        hub = running.hubs_by_id.get(hub_id)
        await self._read_progress()
        if hub and is_destroyed:
            if _has_majority(hub, self._progress):
                raise InputError(f"nothing was sent, because two machines of hub {hub_id} report. Omit --destroyed")
            self._discarded_hub_ids = [hub_id]
        if hub_id in deployment.fleet.hubs_by_id:
            if len(deployment.fleet.hubs) == 1:
                raise InputError(f"{hub_id} is the fleet's only hub; add another one first")
            deployment.change_towers(plan_hub_move(deployment.fleet, hub_id, target_ids))
            if hub and (running.towers_by_hub_id[hub_id] or self._state.open_push):
                await self.push_settings(force)
            if hub and not is_destroyed:
                await self._check_removal(hub, deployment.fleet)
            deployment.remove_hub(hub_id)
        elif not (hub or self._state.open_push or self._state.has_unconfirmed_revocations):
            raise InputError(f"the fleet has no hub {hub_id!r}")
        return await self.push_settings(force)

    async def retire_keys(self, force: bool) -> PushResult:
        deployment = self._deployment
        if not deployment.authority.has_overlapping_keys():
            if self._state.key_step == deployment.authority.step_count and not self._state.key_step_pending_ids:
                raise InputError("no key is being replaced; run `cellcascade fleet rotate` first")
            return await self.push_settings(force)  # An interrupted call has retired the keys only in the directory.
        pending_ids = (await self.push_settings(force)).rotation_pending_ids
        if pending_ids and not force:
            raise InputError(
                f"these nodes still need the old keys: {self._describe_nodes(pending_ids)}. "
                "Wait for them, or pass --force and copy their credentials to them"
            )
        if not force and (hubs := [hub for hub in deployment.fleet.hubs if not _has_majority(hub, self._progress)]):
            raise InputError(
                f"no key was retired, because hub {hubs[0].id} is down, and its towers may need the old authority to "
                "offer their acknowledged deltas again. Start or retire the hub, or pass --force"
            )
        release = await self._read_current_release("no key was retired")
        if release is None:
            raise InputError(
                "no key was retired, because the core has no generation, and backups may need the old signing key. "
                "Run `cellcascade restore` or `cellcascade publish` first"
            )
        self._state.has_unconfirmed_revocations = True
        deployment.write_state(STATE_FILE, self._state)
        deployment.retire_old_keys(release.head, release.sequence)
        lost_ids = await self._distribute_fleet(deployment.fleet, deployment.fleet)
        await self._confirm_revocations()
        return self._summarize(() if force else lost_ids)

    async def _close_push(self, lost_ids: set[str], connected_ids: set[str], previous: Fleet, running: Fleet) -> None:
        """Raise InputError if the settings may have cut off one of `lost_ids`, which have not confirmed them.

        `previous` precedes `running` if earlier pushes were interrupted. Invariant: their settings are reverted only if
        a node has reported that it runs none of them. A silent node may have confirmed them, and then stopped.
        """
        fleet, progress = self._deployment.fleet, self._progress
        lost_ids = lost_ids - {key for key, node in progress.items() if node.is_unstored}
        versions = self._rejected_versions | {key: node.version for key, node in progress.items()}
        is_rejected = any(versions[key] <= previous.settings_version for key in lost_ids & versions.keys())
        base, causes, error = previous if is_rejected else running, self._describe_nodes(lost_ids), None
        reverted = revert_fleet(base, fleet, self._replaced_ids)
        if (is_rejected or lost_ids & connected_ids) and reverted != fleet:
            await self._send_revert(reverted)
            error = (
                f"settings version {self._version - 1} was reverted, because connected nodes did not confirm it: "
                f"{causes}. The fleet runs the settings of version {base.settings_version} again, but revocations, "
                "removals and keys stay in effect. Correct the fleet file, and push again"
            )
        elif lost_ids - progress.keys() and revert_fleet(previous, fleet, self._replaced_ids) != fleet:
            error = (
                f"settings version {self._version} is in effect, but these nodes have not reported since an "
                f"interrupted push: {causes}. If that push has cut them off, undo its edit of the fleet file, and push"
            )
        self._state.open_push = None
        self._deployment.write_state(STATE_FILE, self._state)
        if error:
            raise InputError(error)

    async def _send_revert(self, reverted: Fleet) -> None:
        """The revert of a move is another move. It may return a tower to a lost hub, and so to its standby."""
        state, sent = self._state, self._deployment.fleet
        counts = state.assign_rehome_counts(sent, reverted)
        towers = (replace(tower, rehome_count=counts.get(tower.id, tower.rehome_count)) for tower in reverted.towers)
        state.add_moves(sent, reverted := replace(reverted, towers=tuple(towers)))
        self._standby_trial_ids.update(counts)
        await self._send_fleet(reverted)
        # A node that is installed from a file with the running version would use the rejected edit without a trial.
        self._deployment.write_hub_parts(replace(reverted, settings_version=self._version))
        await self._send_signing_key()

    def _list_moves_to_lost_hubs(self, previous: Fleet) -> set[str]:
        """Return the towers that an earlier push has left moving to a hub of which no machine is connected."""
        fleet = self._deployment.fleet
        connected_ids = {fleet.get_hub(key).id for key in self._progress.keys() & fleet.machines_by_id}
        tower_ids = self._state.former_hubs.keys() & previous.towers_by_id.keys() & fleet.towers_by_id.keys()
        hub_ids = {key: fleet.towers_by_id[key].hub for key in tower_ids}
        return {
            key for key, hub in hub_ids.items() if hub == previous.towers_by_id[key].hub and hub not in connected_ids
        }

    async def _confirm_revocations(self) -> None:
        """Raise InputError unless a core that is restored from before this push would learn of its revocations."""
        if not self._state.has_unconfirmed_revocations:
            return
        try:
            await CoreClient(self._deployment.fleet, self._transport).confirm_revocations(self._version)
        except CallError as error:
            raise InputError(
                f"settings version {self._version} is in effect, but its revocations may not survive the loss of the "
                f"core's machines. Push again once half of the hubs are connected: {error}"
            ) from error
        if not self._list_confirmed_ids().issuperset(self._deployment.fleet.site_ids):
            await asyncio.sleep(messages.REVOCATIONS_LEASE_S)  # A site that is cut off then refuses operators.
        self._state.has_unconfirmed_revocations = False
        self._deployment.write_state(STATE_FILE, self._state)

    async def _open_push(self, running: Fleet) -> OpenPush:
        """If an interrupted push is still unconfirmed, the core runs its settings, and it may have cut nodes off."""
        earlier, connected_ids = self._state.open_push, set(self._progress)
        if earlier and (unconfirmed_ids := await self._list_unconfirmed_ids(earlier)):
            return OpenPush(self._version + 1, earlier.previous_fleet, unconfirmed_ids | connected_ids, time.time())
        return OpenPush(self._version + 1, encode_fleet(running), connected_ids, time.time())

    async def _list_unconfirmed_ids(self, push: OpenPush) -> set[str]:
        """A node that confirmed `push` and disconnected later does not count."""
        versions = await self._read_reported_versions(push.version)
        default_version = 0 if time.time() < push.start_time_s + UNREPORTED_NODE_TIMEOUT_S else push.version
        return {key for key in push.awaited_ids & self._member_ids if versions.get(key, default_version) < push.version}

    async def _read_reported_versions(self, min_stored_version: int) -> dict[str, int]:
        """Return each node's last confirmed version. One from before a site's start needs `min_stored_version`."""
        views, _ = await call_nodes(
            self._deployment.fleet.site_ids,
            lambda site_id: self._transport.call_method(site_id, messages.GET_REPORTED_VERSIONS, Empty()),
        )
        stored_views, _ = await call_nodes(
            self._deployment.fleet.site_ids,
            lambda site_id: self._transport.call_method(site_id, messages.GET_STORED_VERSIONS, Empty()),
        )
        # A lower stored version proves nothing: the site may have been down during that push, or restored since.
        views += (
            {key: version for key, version in view.items() if version >= min_stored_version} for view in stored_views
        )
        views.append({node_id: node.version for node_id, node in self._progress.items()})
        return dict(sorted((entry for view in views for entry in view.items()), key=lambda entry: entry[1]))

    async def _read_current_release(self, consequence: str) -> Release | None:
        """Raise InputError while the core may lack generations that hubs or backups hold."""
        status = await CoreClient(self._deployment.fleet, self._transport).get_status()
        if status.suspension:
            raise InputError(f"{consequence}, because the core is recovering ({status.suspension}). Try again later")
        return status.release

    async def _read_core_settings(self) -> CoreSettings:
        """Return the newest settings of a majority. Raise InputError if the deployment directory is behind them."""
        deployment, upgraded_ids = self._deployment, []

        async def read_settings(core_id: str) -> tuple[CoreSettings, Settings | None]:
            response = await self._transport.call_method(core_id, messages.GET_CORE_SETTINGS, Empty())
            if response.package is None:
                return response, None
            settings = verify_core_package(deployment, response.package)
            upgraded_ids.append(core_id)
            return response, settings

        self._cutoff_request_s = asyncio.get_running_loop().time()
        results, _ = await call_majority(deployment.fleet, read_settings)
        version, newest = max(
            [(settings.version if settings else 0, response) for response, settings in results],
            key=lambda item: item[0],
        )
        candidates = [settings for _, settings in results if settings and settings.version == version]
        unrecorded_ids = []
        if candidates and not any(settings.push_id for settings in candidates):  # An earlier release pushed last.
            certificates = await read_pushed_certificates(deployment, self._transport, upgraded_ids)
            unrecorded_ids = deployment.list_unrecorded_ids(certificates)
        check_directory(deployment, self._state, version, candidates, unrecorded_ids)
        self._version = max(self._version, version, *self._state.push_ids)
        counts = (entry for response, _ in results for entry in response.registered_counts.items())
        self._registered_counts = dict(sorted(counts, key=lambda entry: entry[1]))
        cutoffs = [response.cutoff for response, _ in results]
        head = max((cutoff.head for cutoff in cutoffs if cutoff.head is not None), default=None)
        self._cutoff = KeyCutoff(head, tuple(reading for cutoff in cutoffs for reading in cutoff.readings))
        await self._wait_for_first_reports(max(response.report_delay_s for response, _ in results))
        return newest

    async def _wait_for_first_reports(self, timeout_s: float) -> None:
        """A running node that has not reported to a restarted site would count as disconnected, and not be awaited."""
        loop, node_ids = asyncio.get_running_loop(), self._deployment.list_unrevoked_node_ids()
        deadline_s = loop.time() + timeout_s
        while loop.time() < deadline_s and not node_ids <= self._progress.keys():
            await asyncio.sleep(PROGRESS_INTERVAL_S)
            await self._read_progress()

    def _check_earlier_file(self, previous: Fleet, is_restore: bool) -> None:
        """An earlier file does not show which of its values are edits, and which ones a later push has replaced."""
        fleet, version = self._deployment.fleet, self._deployment.fleet.settings_version
        if version < previous.settings_version and (paths := list_changed_settings(previous, fleet)):
            if not is_restore:
                raise InputError(
                    f"nothing was sent: {self._deployment.fleet_path.name} is a copy from settings version {version}, "
                    f"and differs from the running version {previous.settings_version} in {format_list(paths)}. To "
                    "keep the running values, put the newer file back or run `cellcascade fleet pull`, and repeat "
                    "the change. To replace them, run `cellcascade fleet push --restore`"
                )
            self._restored_version = version

    def _check_deleted_towers(self, previous: Fleet) -> None:
        """No push can undo a revocation, so a truncated file or a mistyped ID would cost a visit to each tower."""
        deployment = self._deployment
        tower_ids = deployment.list_unrevoked_deleted_ids(previous).intersection(previous.towers_by_id)
        if tower_ids and not self._is_forced:
            raise InputError(
                f"nothing was sent: {deployment.fleet_path.name} lacks {format_list(tower_ids)}, and a push would "
                "revoke their keys for good. Restore their entries, or confirm with `fleet remove-tower ID` or --force"
            )

    async def _check_removed_hubs(self, previous: Fleet) -> set[str]:
        """Raise InputError if the push removes two machines of a hub that may hold acknowledged, unfolded deltas.

        Return the hubs that must leave the core's set of hubs before the push.
        """
        fleet = self._deployment.fleet
        for hub in previous.hubs:
            kept = fleet.hubs_by_id[hub.id].machines if hub.id in fleet.hubs_by_id else ()
            if not (hub.id in self._discarded_hub_ids or _has_majority(hub, {machine.id for machine in kept})):
                await self._check_removal(hub, previous)
        if not (removed_ids := previous.hubs_by_id.keys() - fleet.hubs_by_id.keys()):
            return set()
        await self._read_progress()
        connected_ids = {hub.id for hub in previous.hubs if _has_majority(hub, self._progress)}
        has_quorum = partial(has_write_quorum, previous.hubs_by_id)
        loses_quorum = has_quorum(connected_ids) and not has_quorum(connected_ids - removed_ids)
        if not (loses_quorum or removed_ids.difference(self._discarded_hub_ids)):
            return set()
        release = await self._read_current_release("no hub can be removed")
        self._check_remaining_quorum(release, previous)
        return removed_ids if release and release.hub_sets else set()

    def _check_remaining_quorum(self, release: Release | None, previous: Fleet) -> None:
        """The core cannot reach a removed hub, and leaves a set of hubs only with a write quorum of it."""
        for hub_ids in get_hub_sets(release, previous) if release else ():
            if not has_write_quorum(hub_ids, self._deployment.fleet.hubs_by_id):
                raise InputError(
                    f"nothing was sent, because the core needs half of the hubs {format_list(hub_ids)} to confirm "
                    "commands and release folds. Remove fewer hubs in one push, or wait until new ones have joined"
                )

    async def _confirm_removal(self, hub_ids: Collection[str]) -> None:
        """Until the set has changed, a removed hub could be a fold's only holder."""
        try:
            await CoreClient(self._deployment.fleet, self._transport).confirm_removal(sorted(hub_ids))
        except CallError as error:
            raise HubInUseError(
                f"nothing was sent, because half of the remaining hubs must first store every generation: {error}"
            ) from error

    async def _check_removal(self, hub: Hub, running: Fleet) -> None:
        consequence = f"hub {hub.id} cannot be removed"
        if tower_ids := [tower.id for tower in running.towers_by_hub_id[hub.id]]:
            cause = f"it still accepts deltas from {format_list(tower_ids)}. Move or remove them in an earlier push"
        elif not self._is_forced and (tower_ids := await self._wait_for_moved_towers(hub, running)):
            cause = f"{format_list(tower_ids)} did not confirm the move. Connect or remove them, or pass --force"
        elif not await self._wait_until_drained(hub):
            cause = (
                "two of its machines must report that every acknowledged delta is folded and every tower has left. "
                "That takes until the next generation, which a pause or a held import delays"
            )
        else:
            release = await self._read_current_release(consequence)
            if not (release and release.read_back):
                return
            cause = "the core is still reading generations back from the hubs, and this one may hold their only copy"
        await self._read_progress()
        raise (HubInUseError if _has_majority(hub, self._progress) else InputError)(
            f"{consequence}, because {cause}. If the hub is destroyed, run `fleet retire-hub {hub.id} --destroyed`, or "
            f"`fleet push --discard-hub {hub.id}`"
        )

    async def _check_added_towers(self, previous: Fleet) -> None:
        """A rollout's `TowerSet` may contain a new tower by chance. Any other push also works while no site leads."""
        if added_ids := self._deployment.fleet.towers_by_id.keys() - previous.towers_by_id.keys():
            consequence = f"{format_list(sorted(added_ids))} cannot be added"
            try:
                await self._wait_for_new_fleet()
                release = await self._read_current_release(consequence)
            except CallError as error:
                raise InputError(
                    f"{consequence}, because no core site leads to rule out a held import ({error}). Try again later"
                ) from error
            rollout = release.rollout if release and not release.get_shadow() else None
            if rollout and (tower_ids := [key for key in added_ids if key in rollout.towers]):
                raise InputError(
                    f"{format_list(tower_ids)} would join the waves of generation {rollout.generation}; "
                    "add them after its `promote` or `rollback`, or under other IDs"
                )

    async def _wait_for_new_fleet(self) -> None:
        """A new fleet stops waiting for its absent hub machines only once a command waits for the core."""
        client = CoreClient(self._deployment.fleet, self._transport)
        if (status := await client.get_status()).suspension and status.release is None:
            with contextlib.suppress(CallError):
                await client.get_current_status()

    def _check_added_watermarks(self, previous: Fleet) -> None:
        """A later --force relies on the hubs' knowledge of a tower's watermark: they then vouch only with the core."""
        added_ids = {
            old.id
            for old in previous.towers
            if not old.watermark_directory and self._deployment.fleet.towers_by_id.get(old.id, old).watermark_directory
        }
        self._state.unrecorded_watermark_ids |= added_ids
        if tower_ids := self._select_towers_of_absent_hubs(added_ids, previous, self._progress):
            raise InputError(
                f"nothing was sent: {format_list(tower_ids)} can get a watermark_directory only while two machines of "
                "the home hub, and of each hub that a move has yet to leave, are connected to record that. Start them"
            )

    def _select_towers_of_absent_hubs(self, tower_ids: set[str], fleet: Fleet, node_ids: Collection[str]) -> set[str]:
        """Return those of `tower_ids` whose hub in `fleet`, or one of an open move, has no majority in `node_ids`."""
        absent_ids = {hub.id for hub in self._deployment.fleet.hubs if not _has_majority(hub, node_ids)}
        towers = (fleet.towers_by_id[key] for key in tower_ids & fleet.towers_by_id.keys())
        return {item.id for item in towers if absent_ids & {item.hub, *self._state.former_hubs.get(item.id, ())}}

    def _check_replaced_hubs(self, running: Fleet) -> None:
        """Towers would keep polling a revoked hub that still answers, and never get its new addresses."""
        for hub in self._deployment.fleet.hubs:
            old_machines = (running.machines_by_id.get(machine.id, machine) for machine in hub.machines)
            moved_ids = {old.id for old, new in zip(old_machines, hub.machines, strict=True) if old.host != new.host}
            if _has_majority(hub, running_ids := moved_ids & self._replaced_ids & self._progress.keys()):
                raise InputError(
                    f"nothing was sent, because the replaced machines {format_list(running_ids)} still report. "
                    "Stop them, and run `cellcascade fleet push`"
                )

    def _list_forceable_ids(self, previous: Fleet) -> set[str]:
        """Return the towers that cannot go back after an unrecorded move and a restore from an image.

        They have a watermark of their own, or one of the hubs that would vouch for their old generation is destroyed.
        A watermark counts only once the tower's hubs have confirmed it, because they vouch for an image until then.
        """
        state, discarded_ids = self._state, set(self._discarded_hub_ids)
        kept_ids = {tower.id for tower in self._deployment.fleet.towers if tower.watermark_directory}
        return {
            tower.id
            for tower in previous.towers
            if (tower.watermark_directory and tower.id in kept_ids and tower.id not in state.unrecorded_watermark_ids)
            or discarded_ids & {tower.hub, previous.standby_hub_ids.get(tower.id), *state.former_hubs.get(tower.id, ())}
        }

    async def _check_moves(self, previous: Fleet, leaving_ids: set[str]) -> None:
        """Raise InputError if no hub can record the move of a connected tower, or one that --force cannot make safe."""
        fleet = self._deployment.fleet
        recording_ids = {hub.id for hub in fleet.hubs if _has_majority(hub, self._progress)}
        moves = {
            old.id: old.hub
            for old, _ in list_moves(previous, fleet)
            if (self._is_forced or old.id in self._progress) and old.id not in self._forced_ids
        }
        if not moves:
            return
        standby_ids = previous.standby_hub_ids
        if tower_ids := [key for key in moves if recording_ids.isdisjoint((moves[key], standby_ids.get(key)))]:
            cause = "neither present one has two connected machines"
        else:
            release = await self._read_current_release("no move can be recorded")
            hub_sets = get_hub_sets(release, previous) if release else ()
            if all(has_write_quorum(set(hub_ids) - leaving_ids, recording_ids) for hub_ids in hub_sets):
                return
            tower_ids, cause = list(moves), "fewer than half of the hubs have two connected machines"
        raise InputError(
            f"nothing was sent: the hub or standby of {format_list(tower_ids)} changes, but {cause} to record that. "
            "Start them. --force moves only a tower with a watermark_directory from a completed push, or one of a "
            "destroyed hub, because another could return to an older generation if it is restored from an image"
        )

    async def _wait_for_moved_towers(self, hub: Hub, running: Fleet) -> list[str]:
        """Return the towers that may still use their former `hub`. If none does, let its earlier reports expire."""
        former_hubs = self._state.list_forwarding_hubs(running)
        tower_ids = [key for key in running.towers_by_id if hub.id in former_hubs.get(key, ())]
        if not tower_ids:
            return []
        versions = await self._read_reported_versions(running.settings_version)
        if not (pending_ids := [key for key in tower_ids if versions.get(key, 0) < running.settings_version]):
            await asyncio.sleep(messages.MAX_DRAINED_AGE_S)
        return pending_ids

    async def _wait_until_drained(self, hub: Hub) -> bool:
        """An acknowledged delta is on two machines, so any two without unfolded deltas prove that there is none."""
        loop = asyncio.get_running_loop()
        deadline_s = loop.time() + DRAINED_REPORT_TIMEOUT_S
        while loop.time() < deadline_s:
            views, _ = await call_nodes(
                self._deployment.fleet.site_ids,
                lambda site_id: self._transport.call_method(site_id, messages.LIST_DRAINED_MACHINES, Empty()),
            )
            if _has_majority(hub, {machine_id for view in views for machine_id in view}):
                return True
            await asyncio.sleep(PROGRESS_INTERVAL_S)
        return False

    async def _distribute_fleet(self, fleet: Fleet, previous: Fleet, earlier_ids: Collection[str] = ()) -> set[str]:
        """Return the connected nodes and those of `earlier_ids` that have not confirmed the new version."""
        loop, state = asyncio.get_running_loop(), self._state
        remaining_ids = awaited_ids = {*self._progress, *earlier_ids} & (self._member_ids - self._replaced_ids)
        awaited_counts = Counter(map(fleet.get_role, awaited_ids))
        packages = await self._send_fleet(fleet)
        report_interval_s = max(previous.telemetry.report_interval_s, fleet.telemetry.report_interval_s)
        fetch_s = estimate_fetch_s(previous, awaited_ids, packages)
        timeout_s = max(previous.distribution.settings_trial_s, fetch_s) + 2 * report_interval_s
        deadline_s = loop.time() + timeout_s
        while remaining_ids and loop.time() < deadline_s:
            await asyncio.sleep(PROGRESS_INTERVAL_S)
            await self._read_progress()
            if confirmed_ids := remaining_ids & self._list_confirmed_ids():
                remaining_ids, deadline_s = remaining_ids - confirmed_ids, loop.time() + timeout_s
            counts = Counter(map(fleet.get_role, awaited_ids - remaining_ids))
            for role in (Role.CORE, Role.HUB, Role.TOWER):
                self._on_progress(self._version, role, counts[role], awaited_counts[role])
        state.key_step_pending_ids &= self._member_ids - {
            node_id
            for node_id, node in self._progress.items()
            if node.version >= state.key_step_version and not node.problem
        }
        await self._send_signing_key()
        self._deployment.write_state(STATE_FILE, state)
        return remaining_ids

    async def _send_fleet(self, fleet: Fleet) -> list[Package]:
        deployment, state = self._deployment, self._state
        self._version += 1
        push_id = state.push_ids[self._version] = secrets.token_hex(16)
        hub_ids = state.list_forwarding_hubs(fleet)
        elapsed_s = asyncio.get_running_loop().time() - self._cutoff_request_s
        state.add_key_cutoffs(deployment, self._cutoff.advance_time(elapsed_s))
        packages = build_packages(
            deployment,
            fleet,
            self._version,
            hub_ids,
            self._replaced_ids,
            push_id,
            self._forced_ids,
            self._standby_trial_ids,
            state.key_cutoffs,
        )
        deployment.set_settings_version(self._version)
        state.sent_record_count, state.sent_file_name = len(deployment.list_issued()), deployment.fleet_path.name
        state.unstored_counts = {tower.id: tower.rehome_count for tower in fleet.towers if tower.id in hub_ids}
        if state.key_step != deployment.authority.step_count:
            state.key_step, state.key_step_version = deployment.authority.step_count, self._version
            state.key_step_pending_ids = set(self._member_ids)
        deployment.write_state(STATE_FILE, state)

        async def write_packages(core_id: str) -> None:
            for package in packages:
                await self._transport.call_method(core_id, messages.WRITE_SETTINGS, package, timeout_s=10.0)

        _, errors = await call_majority(deployment.fleet, write_packages)
        for core_id in errors.keys() & self._member_ids:
            if isinstance(errors[core_id], RejectedError):  # Hubs may fetch another push's settings from that node.
                raise InputError(f"{core_id} refused settings version {self._version}: {errors[core_id]}")
        state.push_ids, state.unstored_counts = {self._version: push_id}, {}
        state.sent_fleet = encode_fleet(replace(fleet, settings_version=self._version))
        deployment.write_state(STATE_FILE, state)
        return packages

    async def _send_signing_key(self) -> None:
        """The private key goes only over the operator's own connections to the sites."""
        authority = self._deployment.authority
        if authority.signing_key:
            data = encode_signing_key(authority.signing_key)
            _, errors = await call_nodes(
                self._member_ids.intersection(self._deployment.fleet.site_ids),
                lambda site_id: self._transport.call_method(site_id, messages.WRITE_SIGNING_KEY, data),
            )
            self._state.key_step_pending_ids.update(errors)

    async def _read_progress(self) -> None:
        """Merge the views of both sites, because a hub may reach only one."""
        views, errors = await call_nodes(
            self._deployment.fleet.site_ids,
            lambda site_id: self._transport.call_method(site_id, messages.GET_PROGRESS, Empty()),
        )
        if views:
            entries = (entry for view in views for entry in view.items())
            self._progress = dict(sorted(entries, key=lambda entry: entry[1].version))
            self._rejected_versions |= {key: node.version for key, node in self._progress.items() if node.problem}
        elif not self._progress:
            raise UnreachableError(f"no core site reports the fleet's state: {format_errors(errors)}")

    def _list_confirmed_ids(self) -> set[str]:
        return {node_id for node_id, node in self._progress.items() if node.version == self._version}

    def _get_problems(self) -> dict[str, str]:
        return {node_id: node.problem for node_id, node in self._progress.items() if node.problem}

    def _describe_nodes(self, node_ids: Collection[str]) -> str:
        problems = self._get_problems()
        return format_list([f"{key} ({problems[key]})" if key in problems else key for key in node_ids])

    def _summarize(self, lost_ids: Collection[str]) -> PushResult:
        """Raise InputError if one of `lost_ids` is still connected, because no return will update it."""
        if failed_ids := self._progress.keys() & lost_ids:
            raise InputError(
                f"settings version {self._version} is in effect, but these connected nodes did not confirm it: "
                f"{self._describe_nodes(failed_ids)}. See their conditions and logs, and push again"
            )
        confirmed_ids = self._list_confirmed_ids() & self._member_ids
        pending_ids = self._state.key_step_pending_ids if self._deployment.authority.has_overlapping_keys() else ()
        fleet, disconnected_ids = self._deployment.fleet, self._member_ids - confirmed_ids
        stranded_ids = disconnected_ids & {tower.id for tower in fleet.towers if self._state.is_stranded(tower, fleet)}
        return PushResult(
            version=self._version,
            confirmed_count=len(confirmed_ids),
            disconnected_ids=sorted(disconnected_ids - stranded_ids),
            problems=self._get_problems(),
            rotation_pending_ids=sorted(pending_ids),
            stranded_ids=sorted(stranded_ids),
            restored_version=self._restored_version,
        )


def format_list(items: Collection[str]) -> str:
    suffix = f" and {len(items) - MAX_LISTED_NODES:,} more" if len(items) > MAX_LISTED_NODES else ""
    return ", ".join(sorted(items)[:MAX_LISTED_NODES]) + suffix


def _check_kept_nodes(previous: Fleet, fleet: Fleet) -> None:
    """A node refuses settings that give it another role, and a hub machine those of another hub."""

    def describe_node(source: Fleet, node_id: str) -> str:
        role = source.get_role(node_id)
        return f"a machine of hub {source.get_hub(node_id).id}" if role is Role.HUB else f"a {role} node"

    for node_id in sorted(set(previous.node_ids).intersection(fleet.node_ids)):
        if (old := describe_node(previous, node_id)) != (new := describe_node(fleet, node_id)):
            raise InputError(
                f"nothing was sent: {node_id} is {old}, and cannot become {new}. Add the hub or node under new IDs, "
                "and remove the old one"
            )


def _has_majority(hub: Hub, machine_ids: Collection[str]) -> bool:
    return 2 * sum(machine.id in machine_ids for machine in hub.machines) > len(hub.machines)
