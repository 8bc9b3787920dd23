"""A hub machine's part in learning: admission, replication and submission of deltas."""

import asyncio

from cellcascade.generation.view import GenerationView
from cellcascade.hub.deltas.admission import DeltaAdmission
from cellcascade.hub.deltas.replica import DeltaReplica
from cellcascade.hub.deltas.store import DeltaStore
from cellcascade.hub.deltas.submitter import DeltaSubmitter
from cellcascade.link.rpc import Router, Transport
from cellcascade.node.context import NodeContext


class DeltaService:
    def __init__(self, context: NodeContext, transport: Transport, router: Router, view: GenerationView) -> None:
        self.store = DeltaStore(context)
        self.replica = DeltaReplica(context, transport, router, view, self.store)
        self._submitter = DeltaSubmitter(context, transport, view, self.store, self.replica)
        DeltaAdmission(context, router, view, self.store, self.replica, self._submitter.refusals)  # Adds its handlers.

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.store.run_writer())
            tasks.create_task(self.replica.run())
            tasks.create_task(self._submitter.run())
