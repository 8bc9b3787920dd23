"""Lets a hub machine pass a tower that it does not list its settings, as after a restore from before a move.

The machine refuses such a tower until the core has returned its package, and then admits only its settings calls.
"""

import asyncio

from cellcascade.config.fleet import Role
from cellcascade.link.rpc import Peer, RejectedError, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.settings.chunks import READ_CHUNK, read_large_response
from cellcascade.settings.encoding import decode_settings
from cellcascade.settings.messages import LIST_SETTINGS, READ_SETTINGS, READ_TOWER_SETTINGS, Package

REFERRAL_LIFETIME_S = 60.0
MAX_REFERRAL_COUNT = 32
"""Bounds the packages in memory, and the traffic of towers that have no share of the access budget."""


class Referrals:
    def __init__(self, context: NodeContext, transport: Transport, router: Router) -> None:
        self._context = context
        self._transport = transport
        self._requested_ids: set[str] = set()
        self._packages: dict[str, tuple[float, Package]] = {}
        """By tower ID, the expiry time and the package."""
        context.request_referral, router.check_caller = self._request_referral, self._check_caller

    def get_package(self, tower_id: str) -> Package | None:
        expiry_s, package = self._packages.get(tower_id, (0.0, None))
        is_listed = tower_id in self._context.fleet.towers_by_id
        return package if asyncio.get_running_loop().time() < expiry_s and not is_listed else None

    async def fetch_packages(self, site_id: str) -> None:
        """Ask `site_id` once about each tower that has been refused. The tower's next key exchange repeats that."""
        loop = asyncio.get_running_loop()
        self._packages = {key: entry for key, entry in self._packages.items() if self.get_package(key)}
        while self._requested_ids and len(self._packages) < MAX_REFERRAL_COUNT:
            tower_id = self._requested_ids.pop()
            try:
                package = await read_large_response(self._transport, site_id, READ_TOWER_SETTINGS, tower_id)
            except RejectedError:
                continue
            settings = await asyncio.to_thread(decode_settings, package)
            if tower_id in settings.moving_ids and not await self._context.commit_moves(settings.version):
                continue
            self._packages[tower_id] = loop.time() + REFERRAL_LIFETIME_S, package
            self._context.log.emit_event("tower_referred", tower=tower_id)

    def _request_referral(self, tower_id: str) -> bool:
        if not (is_referred := self.get_package(tower_id) is not None):
            self._requested_ids.add(tower_id)
        return is_referred

    def _check_caller(self, peer: Peer, method_name: str) -> None:
        is_unlisted = peer.role is Role.TOWER and peer.node_id not in self._context.fleet.towers_by_id
        if is_unlisted and method_name not in (LIST_SETTINGS.name, READ_SETTINGS.name, READ_CHUNK.name):
            raise RetryLaterError(f"the settings of {self._context.node_id} list no tower with ID {peer.node_id}")
