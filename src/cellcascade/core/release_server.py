"""Serves the release and the manifests to hubs."""

from collections.abc import Callable

from cellcascade.core.quorum.client import QuorumClient
from cellcascade.core.store.replica import Replica
from cellcascade.generation.manifest import Release
from cellcascade.generation.messages import POLL_CORE, CorePoll, CoreRelease
from cellcascade.generation.signing import verify_record
from cellcascade.generation.transfer import add_manifest_handler
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import Peer, RetryLaterError, Router
from cellcascade.node.context import NodeContext

SPARE_POLLS_PER_S = 60
"""The rate of all polls besides those of one machine per hub."""


def add_release_handlers(
    context: NodeContext,
    router: Router,
    replica: Replica,
    client: QuorumClient,
    keyring: Keyring,
    is_outdated: Callable[[], bool],
    can_lead: Callable[[], bool],
) -> None:
    async def handle_poll(peer: Peer, poll: CorePoll) -> CoreRelease:
        snapshot = await replica.read_snapshot()
        if not can_lead():  # A site of release 0.4.3 confirms a command only from the polls that it receives itself.
            raise RetryLaterError("the other site may run an earlier release, and then leads")
        if is_outdated():
            raise RetryLaterError("the core is comparing its state with the hubs")
        if poll.release and poll.release != snapshot.signed_release:
            sequence = verify_record(poll.release, Release, keyring).sequence
            if sequence > snapshot.state.release.sequence:
                client.refresh_answer(peer.node_id)
                raise RetryLaterError(f"the core lacks release {sequence}, and has yet to recover")
        max_poll_interval_s = len(context.fleet.machines_by_id) / SPARE_POLLS_PER_S
        return CoreRelease(snapshot.signed_release, None, max_poll_interval_s, context.read_clock())

    router.add_handler(POLL_CORE, handle_poll)
    add_manifest_handler(router, lambda number: replica.snapshot.signed_manifests.get(number))
