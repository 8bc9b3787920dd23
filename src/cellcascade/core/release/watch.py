"""Tells hubs about a new release at once, by answering the long poll that each of them keeps open."""

from cellcascade.core.store.replica import Replica
from cellcascade.generation.messages import CORE_WATCH_S, WATCH_CORE
from cellcascade.link.rpc import Peer, Router


def add_watch_handler(router: Router, replica: Replica) -> None:
    def get_sequence() -> int:
        return replica.snapshot.state.release.sequence

    async def wait_for_release(peer: Peer, known_sequence: int) -> int:
        await replica.snapshot_changed.wait_until(lambda: get_sequence() > known_sequence, CORE_WATCH_S)
        return get_sequence()

    router.add_handler(WATCH_CORE, wait_for_release)
