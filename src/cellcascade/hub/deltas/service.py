"""A hub machine's part in learning: admission, replication and submission of deltas."""

import asyncio

from cellcascade.generation.view import GenerationView
from cellcascade.hub.deltas.admission import DeltaAdmission
from cellcascade.hub.deltas.replica import DeltaReplica
from cellcascade.hub.deltas.store import DeltaStore
from cellcascade.hub.deltas.submitter import DeltaSubmitter
from cellcascade.link.identity.node_signer import NodeSigner
from cellcascade.link.rpc import Router, Transport
from cellcascade.node.context import NodeContext


class DeltaService:
    def __init__(
        self, context: NodeContext, transport: Transport, router: Router, view: GenerationView, signer: NodeSigner
    ) -> None:
        self.store = DeltaStore(context, lambda: view.stored.generation_bytes)
        self.replica = DeltaReplica(context, transport, router, view, self.store)
        self._submitter = DeltaSubmitter(context, transport, view, self.store, self.replica)
        # The constructor adds the handlers.
        DeltaAdmission(context, router, view, self.store, self.replica, signer, self._submitter)
        context.has_unfolded_deltas = self._has_unfolded_deltas

    def _has_unfolded_deltas(self) -> bool:
        is_current = self.replica.loaded.is_set() and self.store.has_watermark()
        return not is_current or any(entry.payload for entry in self.store.verdicts.open_entries.values())

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.store.run_writer())
            tasks.create_task(self.replica.run())
            tasks.create_task(self._submitter.run())
            tasks.create_task(self._submitter.lookups.run())
