"""Serves the release and the manifests to hubs."""

from cellcascade.core.recovery.hub_reports import HubReports
from cellcascade.core.store.replica import Replica
from cellcascade.core.store.state import NO_RELEASE
from cellcascade.generation.manifest import Release
from cellcascade.generation.messages import POLL_CORE, CorePoll, CoreRelease
from cellcascade.generation.signing import verify_record
from cellcascade.generation.transfer import add_manifest_handler
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import Peer, RetryLaterError, Router
from cellcascade.node.context import NodeContext
from cellcascade.storage.watermarked_file import Freshness


def add_release_handlers(
    context: NodeContext, router: Router, replica: Replica, reports: HubReports, keyring: Keyring
) -> None:
    async def handle_poll(peer: Peer, poll: CorePoll) -> CoreRelease:
        snapshot = await replica.read_snapshot()
        if poll.release is None:
            release = NO_RELEASE
        elif poll.release == snapshot.signed_release:
            release = snapshot.state.release
        else:
            release = verify_record(poll.release, Release, keyring)
        reports.add_report(peer.node_id, release, poll)
        if snapshot.record.freshness is Freshness.UNKNOWN:
            return CoreRelease(None, snapshot.state.release.sequence)
        if reports.needs_recovery():
            raise RetryLaterError("the core is comparing its state with the hubs")
        if context.fleet.get_hub(peer.node_id).id in snapshot.state.excluded_hub_ids:
            # A newer release would overwrite what may be the only copy of a command.
            raise RetryLaterError(
                "the core has excluded this hub, and waits for the reports of two of its machines "
                "(all three if one has started with an empty disk)"
            )
        if reports.has_missed_command(release):
            raise RetryLaterError("this machine holds a command that the core lacks, and has yet to compare")
        return CoreRelease(snapshot.signed_release)

    router.add_handler(POLL_CORE, handle_poll)
    add_manifest_handler(router, lambda number: replica.snapshot.signed_manifests.get(number))
