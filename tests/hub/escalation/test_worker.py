"""The parts of a worker, without its process."""

import socket

from cellcascade.generation.model_store import save_model
from cellcascade.hub.escalation.datagram_batch import DatagramBatchSocket
from cellcascade.hub.escalation.worker import ModelLoader, Worker
from cellcascade.hub.escalation.worker_messages import ReportCounters, UpdateSessions
from cellcascade.link.datagram.envelope import (
    FIRST_WORKER_CHANNEL,
    HEADER,
    SessionUpdate,
    derive_ciphers,
    open_responses,
)
from cellcascade.protocol.client import FallbackReason
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.file_disk import FileDisk
from tests.cascade import (
    create_engine,
    create_manifest,
    create_pair,
    decode_response,
    draw_features,
    encode_request,
)

SESSION = SessionUpdate(1 << 24, "tower", b"s" * 32, 0.0)


def test_expired_request_is_dropped_and_expiring_request_is_refused_before_the_batch(tmp_path, monkeypatch):
    worker = Worker(0, 1472, tmp_path)
    worker._engine = create_engine(1)
    worker._handle_command(UpdateSessions([SESSION]))
    request_cipher, response_cipher = derive_ciphers(SESSION.secret, FIRST_WORKER_CHANNEL)
    with socket.socket(type=socket.SOCK_DGRAM) as hub_socket, socket.socket(type=socket.SOCK_DGRAM) as tower_socket:
        hub_socket.bind(("127.0.0.1", 0))
        tower_socket.connect(hub_socket.getsockname())
        tower_socket.settimeout(10)
        for counter, expiry_ms in enumerate([1030, 990, 1005], 1):
            header = HEADER.pack(SESSION.session_id, counter, expiry_ms)
            tower_socket.send(header + request_cipher.encrypt(header, encode_request(1, draw_features(3)), None))
        worker._serve_batch(DatagramBatchSocket(hub_socket, 1472), start_s=1.0, expected_end_s=1.015)
        for expected in [(3, FallbackReason.HUB_OVERLOADED, 0), (1, FallbackReason.NONE, 3)]:
            datagram = tower_socket.recv(1472)
            ((_, payload),) = open_responses(response_cipher, datagram)
            reason, probabilities = decode_response(payload)
            assert (HEADER.unpack_from(datagram)[1], reason, len(probabilities)) == expected
    replies = []
    monkeypatch.setattr("cellcascade.hub.escalation.worker._send_reply", replies.append)
    worker._handle_command(ReportCounters(worker._engine.settings))
    assert replies[0].totals["escalation_requests_rejected_total"] == 2


def test_failed_calibration_omits_only_its_generation(tmp_path):
    def calibrate_model(model):
        if model.generation == 1:
            raise MemoryError

    for generation in (1, 2):
        save_model(BlobStore(FileDisk(tmp_path)), create_pair(generation).hub)
    manifests = [create_manifest(generation, create_pair(generation)) for generation in (1, 2)]
    models, error = ModelLoader(tmp_path, calibrate_model).load_models(manifests)
    assert [model.generation for model in models] == [2]
    assert "generation 1" in error
