"""The settings version that each node has confirmed, kept across a restart of the site."""

import asyncio
import contextlib
from pathlib import Path

from cellcascade.core.fleet_status import FleetStatus
from cellcascade.link.rpc import Empty, Peer, Router
from cellcascade.node.context import NodeContext
from cellcascade.settings.messages import GET_STORED_VERSIONS
from cellcascade.storage.file_disk import FileDisk
from cellcascade.storage.record_file import read_dispensable_record, write_record

VERSIONS_FILE = "confirmed-versions"


class ConfirmedVersions:
    def __init__(self, context: NodeContext, router: Router, status: FleetStatus, directory: Path) -> None:
        self._context = context
        self._status = status
        self._directory = directory
        disk = FileDisk(directory, is_read_only=True)
        self._versions = read_dispensable_record(disk, VERSIONS_FILE, dict[str, int]) or {}
        self._saved_inputs: tuple[int, int] | None = None
        """Visiting all nodes takes 30 ms in a large fleet, so it is repeated only after a change."""
        router.add_handler(GET_STORED_VERSIONS, self._get_versions)

    async def save_versions(self, newest_version: int) -> None:
        """`newest_version` bounds what a node claims."""
        versions, changes, nodes = self._versions, {}, self._status.get_known_nodes()
        if (inputs := (self._status.settings_change_count, newest_version)) == self._saved_inputs:
            return
        for node_id, reports in nodes.items():
            stored = versions.get(node_id, 0)
            if stored < newest_version and (version := min(reports.settings_version, newest_version)) > stored:
                changes[node_id] = version
        if changes:
            versions = {key: item for key, item in (versions | changes).items() if self._context.fleet.get_role(key)}
            with contextlib.suppress(OSError):  # The next call repeats the write.
                await asyncio.to_thread(lambda: write_record(FileDisk(self._directory), VERSIONS_FILE, versions))
                self._versions, self._saved_inputs = versions, inputs
        else:
            self._saved_inputs = inputs

    async def _get_versions(self, peer: Peer, request: Empty) -> dict[str, int]:
        return self._versions
