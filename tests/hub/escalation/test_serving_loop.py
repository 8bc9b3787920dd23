import socket
import time

import numpy as np
import pytest

from cellcascade.hub.escalation.endpoint import EscalationEndpoint
from cellcascade.hub.escalation.model_loader import LoadedModel
from cellcascade.hub.escalation.serving_loop import ServingLoop
from cellcascade.link.datagram.envelope import (
    FIRST_WORKER_CHANNEL,
    HEADER,
    SessionUpdate,
    derive_ciphers,
    open_responses,
)
from cellcascade.model.serving.cost import ModelCost
from cellcascade.protocol.client import FallbackReason
from tests.cascade import (
    compute_expected,
    create_pair,
    decode_response,
    draw_features,
    encode_request,
    load_served_model,
)


@pytest.mark.parametrize("is_overlapped", [False, True])
def test_expired_request_is_dropped_and_displaced_request_is_refused_before_the_call(is_overlapped):
    session, features = SessionUpdate(1 << 24, "tower", b"s" * 32, time.monotonic() - 100), draw_features(3)
    request_cipher, response_cipher = derive_ciphers(session.secret, FIRST_WORKER_CHANNEL)
    with socket.socket(type=socket.SOCK_DGRAM) as hub_socket, socket.socket(type=socket.SOCK_DGRAM) as tower_socket:
        hub_socket.bind(("127.0.0.1", 0))
        tower_socket.connect(hub_socket.getsockname())
        tower_socket.settimeout(10)
        endpoint = EscalationEndpoint(hub_socket, 0, 1472)
        endpoint.sessions.apply_update(session)
        loop = ServingLoop(endpoint, is_overlapped)
        loop.set_models({1: LoadedModel(load_served_model(1, for_hub=True), ModelCost(100, 1), 0)})
        for counter, deadline_s in enumerate([300, 50, 150], 1):
            header = HEADER.pack(session.session_id, counter, 1000 * deadline_s)
            tower_socket.send(header + request_cipher.encrypt(header, encode_request(1, features), None))
        loop.serve_call()
        loop.serve_call()
        for expected in [(3, FallbackReason.HUB_OVERLOADED, 0), (1, FallbackReason.HUB_OVERLOADED, 3)]:
            datagram = tower_socket.recv(1472)
            ((_, payload),) = open_responses(response_cipher, datagram)
            reason, probabilities = decode_response(payload)
            assert (HEADER.unpack_from(datagram)[1], reason, len(probabilities)) == expected
    np.testing.assert_allclose(probabilities, compute_expected(create_pair(1).hub, features), atol=1e-4)
    totals = loop.get_totals()
    assert (totals["escalations_answered_total"], totals["escalations_shed_total"]) == (3, 3)
    assert totals["escalation_requests_rejected_total"] == 1
