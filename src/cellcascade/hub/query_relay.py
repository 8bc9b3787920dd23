"""Passes the core's decision queries to towers, and forwards the chunks of their answers. It stores no answer."""

from cellcascade.link.rpc import Peer, RejectedError, RetryLaterError, Router, Transport
from cellcascade.telemetry.decision_messages import FORWARD_ANSWER, UPLOAD_ANSWER, AnswerChunk, AnswerProgress
from cellcascade.telemetry.reporting import HubTelemetry


def add_answer_handler(transport: Transport, router: Router, telemetry: HubTelemetry) -> None:
    async def forward_chunk(peer: Peer, chunk: AnswerChunk) -> AnswerProgress:
        if chunk.header.tower_id != peer.node_id:
            raise RejectedError(f"{peer.node_id} cannot answer for {chunk.header.tower_id}")
        for site_id, queries in telemetry.queries_by_site.items():
            if any((query.id, query.tower_id) == (chunk.header.query_id, peer.node_id) for query in queries):
                return await transport.call_method(site_id, FORWARD_ANSWER, chunk)
        raise RetryLaterError("the query has ended, or its core site is unreachable")

    router.add_handler(UPLOAD_ANSWER, forward_chunk)
