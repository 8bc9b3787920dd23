"""Models, a fleet and an in-memory link for tests of the decision path."""

from functools import cache
from random import Random

import numpy as np

from cellcascade.config.fleet import CoreNode, Fleet, Hub, HubMachine, Tower
from cellcascade.config.links import LinkSettings
from cellcascade.generation.manifest import Manifest, ModelRef
from cellcascade.hub.escalation.request_batch import answer_payload
from cellcascade.link.budget.tower_budget import plan_access_link
from cellcascade.link.datagram.envelope import CALL_CHANNEL, FIRST_WORKER_CHANNEL, SessionTable, SessionUpdate
from cellcascade.link.datagram.key_exchange import KeyGrant
from cellcascade.link.datagram.link_scheduler import LinkScheduler
from cellcascade.link.datagram.tower_session import MachineState, TowerSession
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


def create_context(node_id="tower", port=7400, worker_count=1, host="127.0.0.1", events=None, links=None):
    machines = tuple(HubMachine(id=name, host=host, port=port, worker_count=worker_count) for name in MACHINE_IDS)
    fleet = Fleet(
        format_version=1,
        cores=(CoreNode(id="core", host=host),),
        hubs=(Hub("hub", machines),),
        towers=(Tower(id="tower", hub="hub"),),
        links=links or LinkSettings(),
    )
    return NodeContext(node_id, fleet, None, EventLog(node_id, ([] if events is None else events).append), Random(0))


def load_served_model(generation, for_hub):
    pair = create_pair(generation)
    return ServedModel(generation, FEATURE_COUNT, pair.gates, pair.hub if for_hub else pair.tower, for_hub)


def draw_features(row_count, seed=0):
    return np.random.default_rng(seed).standard_normal((row_count, FEATURE_COUNT), np.float32)


def compute_expected(model, features, decision_type=DecisionType.HANDOFF):
    """Return the probabilities of `features`, computed without the serving code."""
    values = features[:, : model.spec.feature_count]
    for index, (weight, bias) in enumerate(list_layers(model.tensors)):
        values = (np.maximum(values, 0) if index else values) @ weight + bias
    weights = np.exp(values[:, :CLASS_COUNT] if decision_type == DecisionType.HANDOFF else values[:, CLASS_COUNT:])
    return weights / weights.sum(axis=1, keepdims=True)


def encode_request(generation, features, decision_type=0):
    rows = b"".join(bytes([decision_type]) + row.tobytes() for row in features)
    return REQUEST_HEADER.pack(FORMAT_VERSION, generation) + b"\0" + rows


def decode_response(payload):
    """Return the reason and the probabilities."""
    probabilities = np.frombuffer(payload[RESPONSE_HEADER.size :], np.float32).reshape(-1, CLASS_COUNT)
    return RESPONSE_HEADER.unpack_from(payload)[2], probabilities


def connect_scheduler(context, send_datagram, now_s=0.0):
    """Return a LinkScheduler with a session for each machine, and the hub's tables by address: machine and channel."""
    rate = plan_access_link(context.fleet, context.fleet.hubs[0]).link_rates["tower"]
    scheduler, tables = LinkScheduler(context.fleet.links, rate, send_datagram, context.metrics, now_s), {}
    for session_id, machine_id in enumerate(MACHINE_IDS):
        grant, address = KeyGrant(session_id, bytes([session_id]) * 32), (machine_id, CALL_CHANNEL)
        session = TowerSession(grant, None, address, now_s, now_s + 3600)
        scheduler.machines[machine_id] = MachineState(machine_id, address, session)
        for channel in (CALL_CHANNEL, FIRST_WORKER_CHANNEL):
            tables[machine_id, channel] = SessionTable(channel)
            tables[machine_id, channel].apply_update(SessionUpdate(session_id, "tower", grant.secret, now_s))
    return scheduler, tables


class MemoryLink:
    """An EscalationLink without delay or limits, whose hub serves generations 1 and 2.

    `transmit` gets each response datagram, and passes it to `deliver_response`.
    """

    def __init__(self, transmit, get_time_s):
        context = create_context(links=LinkSettings(tower_budget_mbps=1e5))
        self.scheduler, self._tables = connect_scheduler(context, self._answer_request, get_time_s() - 1)
        self.scheduler.model.min_round_trip_s = 0.0
        self._models = {generation: load_served_model(generation, for_hub=True) for generation in (1, 2)}
        self._transmit, self._get_time_s = transmit, get_time_s

    def receive_datagrams(self):
        pass

    def deliver_response(self, datagram):
        self.scheduler.handle_datagram(datagram, self._get_time_s())

    def _answer_request(self, datagram, address):
        table, now_s = self._tables[address], self._get_time_s()
        payloads, states = table.open_requests([(datagram, None, now_s)], now_s)
        responses = [answer_payload(self._models, payload) for payload in payloads]
        for response in table.seal_responses(states, responses, 1400, now_s)[1]:
            self._transmit(response)
