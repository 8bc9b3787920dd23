"""Models, a fleet and an in-memory link for tests of the decision path."""

from functools import cache
from random import Random
from types import SimpleNamespace

import numpy as np

from cellcascade.config.cascade import CascadeSettings
from cellcascade.config.fleet import CoreNode, Fleet, Hub, HubMachine, Tower
from cellcascade.generation.manifest import Manifest, ModelRef
from cellcascade.hub.escalation.request_batch import answer_payload
from cellcascade.model.format.tensors import compute_spec_ref
from cellcascade.model.serving.mlp import create_mlp, list_layers
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import DecisionType, Gate, Head, ModelPair
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog
from cellcascade.protocol.escalation import FORMAT_VERSION, REQUEST_HEADER, RESPONSE_HEADER
from cellcascade.storage.blob_ref import compute_blob_ref

FEATURE_COUNT = 8
CLASS_COUNT = 3
HEADS = (Head(DecisionType.HANDOFF, CLASS_COUNT), Head(DecisionType.INTERFERENCE, 2))
MACHINE_IDS = ("a", "b", "c")


@cache
def create_pair(generation, threshold=0.2):
    gates = tuple(Gate(head.decision_type, threshold, 1.0, 1.0) for head in HEADS)
    return ModelPair(create_mlp((4, 8), HEADS, generation), create_mlp((FEATURE_COUNT, 16), HEADS, generation), gates)


def create_manifest(generation, pair):
    return Manifest(
        number=generation,
        parent_hash=None,
        kind="import",
        lineage=generation,
        feature_count=FEATURE_COUNT,
        tower=ModelRef(compute_spec_ref(pair.tower.spec)),
        hub=ModelRef(compute_spec_ref(pair.hub.spec)),
        gates=pair.gates,
        receipt=compute_blob_ref(b""),
    )


def create_context(node_id="tower", port=7400, worker_count=1, host="127.0.0.1", events=None, **settings):
    machines = tuple(HubMachine(id=name, host=host, port=port, worker_count=worker_count) for name in MACHINE_IDS)
    fleet = Fleet(
        format_version=1,
        cores=(CoreNode(id="core", host=host),),
        hubs=(Hub("hub", machines),),
        towers=(Tower(id="tower", hub="hub"),),
        cascade=CascadeSettings(**settings),
    )
    return NodeContext(node_id, fleet, None, EventLog(node_id, ([] if events is None else events).append), Random(0))


def load_served_model(generation, for_hub):
    pair = create_pair(generation)
    return ServedModel(generation, FEATURE_COUNT, pair.gates, pair.hub if for_hub else pair.tower, for_hub)


def create_engine(*generations):
    models = {generation: load_served_model(generation, for_hub=True) for generation in generations}
    return SimpleNamespace(answer_requests=lambda payloads, _: [answer_payload(models, item) for item in payloads])


def draw_features(row_count, seed=0):
    return np.random.default_rng(seed).standard_normal((row_count, FEATURE_COUNT), np.float32)


def compute_expected(model, features, decision_type=DecisionType.HANDOFF):
    """Return the probabilities of `features`, computed without the serving code."""
    values = features[:, : model.spec.feature_count]
    for index, (weight, bias) in enumerate(list_layers(model.tensors)):
        values = (np.maximum(values, 0) if index else values) @ weight + bias
    weights = np.exp(values[:, :CLASS_COUNT] if decision_type == DecisionType.HANDOFF else values[:, CLASS_COUNT:])
    return weights / weights.sum(axis=1, keepdims=True)


def encode_request(generation, features, exchange_id=7, decision_type=0):
    rows = b"".join(bytes([decision_type]) + row.tobytes() for row in features)
    return REQUEST_HEADER.pack(FORMAT_VERSION, generation, exchange_id) + rows


def decode_response(payload):
    """Return the reason and the probabilities."""
    probabilities = np.frombuffer(payload[RESPONSE_HEADER.size :], np.float32).reshape(-1, CLASS_COUNT)
    return RESPONSE_HEADER.unpack_from(payload)[3], probabilities


class MemoryLink:
    """An EscalationLink that passes each request to `transmit(machine_id, payload, response_bytes)`."""

    max_payload_bytes = 1444
    exchange_overhead_bytes = 112

    def __init__(self, transmit):
        self.credit_bytes = 10**12
        self.live_machines = MACHINE_IDS
        self._transmit = transmit

    def is_unresponsive(self):
        return False

    def list_live_machines(self):
        return self.live_machines

    def receive_datagrams(self):
        pass

    def get_escalation_credit_bytes(self):
        return self.credit_bytes

    def send_escalation(self, machine_id, worker_index, payload, response_bytes, lifetime_s):
        cost_bytes = self.exchange_overhead_bytes + len(payload) + response_bytes
        assert max(len(payload), response_bytes) <= self.max_payload_bytes
        if cost_bytes > self.credit_bytes or machine_id not in self.live_machines:
            return False
        self.credit_bytes -= cost_bytes
        self._transmit(machine_id, payload, response_bytes)
        return True
