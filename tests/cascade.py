"""Models, a fleet and an in-memory link for tests of the decision path."""

import asyncio
from functools import cache
from random import Random
from unittest import mock

import numpy as np

from cellcascade.config.fleet import CoreNode, Fleet, Hub, HubMachine, Tower
from cellcascade.config.links import LinkSettings
from cellcascade.generation.manifest import Manifest, ModelRef
from cellcascade.hub.escalation.request_server import RequestServer
from cellcascade.lab.simulation.escalation_link import InMemoryLink, answer_datagram
from cellcascade.model.format.tensors import compute_spec_ref
from cellcascade.model.serving.cost import ModelCost
from cellcascade.model.serving.mlp import create_mlp, list_layers
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import DecisionType, Gate, Head, ModelPair
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog
from cellcascade.protocol import escalation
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
    model = ServedModel(generation, FEATURE_COUNT, pair.gates, pair.hub if for_hub else pair.tower, for_hub)
    model.checksum = mock.ANY if for_hub else 0  # Tests give their towers other gates than this hub has.
    return model


def draw_features(row_count, seed=0):
    return np.random.default_rng(seed).standard_normal((row_count, FEATURE_COUNT), np.float32)


def compute_expected(model, features, decision_type=DecisionType.HANDOFF):
    """Return the probabilities of `features`, computed without the serving code."""
    values = features[:, : model.spec.feature_count]
    for index, (weight, bias) in enumerate(list_layers(model.tensors)):
        values = (np.maximum(values, 0) if index else values) @ weight + bias
    weights = np.exp(values[:, :CLASS_COUNT] if decision_type == DecisionType.HANDOFF else values[:, CLASS_COUNT:])
    return weights / weights.sum(axis=1, keepdims=True)


def create_message(message_id, features, kind=escalation.FIRST, decision_type=0):
    rows = b"".join(bytes([decision_type]) + row.tobytes() for row in features)
    return escalation.Message(message_id, kind, len(features), b"\0" + rows)


def decode_answer(answer):
    return np.frombuffer(answer, np.float32).reshape(-1, CLASS_COUNT)


class MemoryLink(InMemoryLink):
    """A link without delay, whose hub serves generations 1 and 2.

    `transmit` gets each response datagram that answers rows, and passes it to `deliver_response`.
    """

    def __init__(self, context, transmit, get_time_s):
        super().__init__(context, get_time_s())
        costs = {load_served_model(generation, for_hub=True): ModelCost(1e-5, 1e-7) for generation in (1, 2)}
        self._server = RequestServer(0, 1, get_time_s())
        self._server.set_models(costs)
        self._transmit, self._get_time_s = transmit, get_time_s

    def deliver_response(self, datagram):
        self.scheduler.handle_datagram(datagram, self._get_time_s(), self._get_time_s())

    def send_datagram(self, machine, datagram, address):
        row_count = self._server.answered_row_count
        response = answer_datagram(self._server, datagram, self._get_time_s())
        if self._server.answered_row_count > row_count:
            self._transmit(response)
        else:
            asyncio.get_running_loop().call_soon(self.deliver_response, response)
