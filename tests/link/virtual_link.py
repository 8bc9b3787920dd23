"""One production tower and its hub in the virtual lab, driven step by step."""

import math
from collections import Counter

import msgspec
import numpy as np

from cellcascade.lab.network.links import Impairment
from cellcascade.lab.virtual.client import label_reasons
from cellcascade.lab.virtual.fleet import create_fleet
from cellcascade.lab.virtual.models import POOL_ROW_COUNT, draw_requests
from cellcascade.link.datagram.envelope import IP_UDP_HEADER_BYTES
from cellcascade.protocol.client import FallbackReason
from cellcascade.protocol.escalation import Advice

TOWER_ID = "tower-0-0"
FAST_TOWER_COSTS = {"tower_wake_up_us": 30, "tower_datagram_us": 20, "tower_call_us": 50, "tower_escalated_row_us": 5}
open_fleets = []
"""A fixture closes them after each test."""


def delay_reads(virtual_socket, get_delay_s):
    add_message, read_message = virtual_socket.add_message, virtual_socket.recvfrom

    def add_delayed_message(arrival_s, data, sender):
        add_message(arrival_s + get_delay_s(arrival_s), data, (arrival_s, sender))

    def read_with_arrival_time(size_bytes):
        data, (virtual_socket.arrival_s, sender) = read_message(size_bytes)
        return data, sender

    virtual_socket.messages.clear()
    virtual_socket.add_message, virtual_socket.recvfrom = add_delayed_message, read_with_arrival_time


class VirtualLink:
    """The hub's machines are `a`, `b` and `c`, and serve generations 1 and 2."""

    def __init__(self, feature_count=32, seed=0, links=None, class_count=4, **conditions):
        self.fleet = fleet = create_fleet(
            seed=seed,
            phases=[{"duration_s": 200}],
            topology={"towers_per_hub": [1]},
            quotas={"tower_cores": 1},
            load={
                "decisions_per_s": 0,
                "outcomes_per_s": 0,
                "feature_count": feature_count,
                "class_count": class_count,
            },
            network={"tower": {"rate_mbps": 2, "round_trip_ms": 10} | conditions},
            fleet={"links": links or {}},
            costs=FAST_TOWER_COSTS,
        )
        self.tower, self.machines = fleet.towers[TOWER_ID], {key[-1]: item for key, item in fleet.machines.items()}
        for machine in self.machines.values():
            machine.generations = [1, 2]
        self.conditions, self._changes = fleet.get_link(TOWER_ID), {}
        self.traffic = []
        """The time and the wire bytes of each datagram."""
        self._random = np.random.default_rng(seed)
        self._stall_s = 0
        fleet.network.filter_datagram = self._record_datagram
        open_fleets.append(fleet.__enter__())
        self.context, self.scheduler, self.advance_time = (
            self.tower.context,
            self.tower.link.scheduler,
            fleet.advance_time,
        )

    @property
    def now_s(self):
        return self.fleet.clock.now_s

    @property
    def row_count(self):
        return self.tower.client.row_count

    @property
    def synced_bytes(self):
        return self.tower.sync.transferred_bytes["download"]

    @synced_bytes.setter
    def synced_bytes(self, size_bytes):
        self.tower.sync.transferred_bytes["download"] = size_bytes

    def get_server(self, machine_id):
        return self.machines[machine_id].workers[0].server

    def count_computed_rows(self):
        """Return the rows of each machine, without backups."""
        return Counter({key: self.get_server(key).answered_row_count for key in self.machines})

    def change_link(self, **conditions):
        self.conditions = msgspec.structs.replace(self.conditions, **conditions)
        self._changes |= conditions
        self.fleet.network.links.set_impairments(
            [Impairment(frozenset([TOWER_ID]), frozenset(), "both", self._changes)]
        )

    def fix_advice(self, machine_id, **advice):
        controller = self.get_server(machine_id).controller
        controller.advice, controller.totals.start_s = Advice(**advice), math.inf

    def delay_machines(self, delay_s, machine_ids="abc"):
        """Let the machines run only at intervals of `delay_s`, for 20 s."""
        for machine_id in machine_ids:
            for start_s in np.arange(0, 20, delay_s + 0.002):
                self.machines[machine_id].pause(delay_s, start_s)

    def hold_requests(self, get_delay_s):
        """Let each request wait in its hub machine's socket for `get_delay_s` of its arrival time."""
        for (node_id, _), hub_socket in self.fleet.network._sockets.items():
            if node_id != TOWER_ID:
                delay_reads(hub_socket, get_delay_s)

    def stall_uplink(self, duration_s):
        queue, _ = self.fleet.network.links.get_queues(self.fleet.network.links.get_channel(TOWER_ID, "hub-0-a").route)
        queue.enqueue_bytes(self.now_s, duration_s * 125_000, 1, math.inf)

    def stall_periodically(self, duration_s, period_s):
        self._stall_s = duration_s
        for start_s in np.arange(0, 20, period_s):
            self.tower.pause(duration_s, start_s)

    def add_rows(self, row_count, age_s=0.0):
        return self.fleet.send_rows(TOWER_ID, row_count, age_s)

    def apply_load(self, rows_per_s, duration_s, rows_per_request=1):
        """Offer Poisson arrivals, and return the indices of their rows."""
        count = self._random.poisson(rows_per_s * duration_s / rows_per_request)
        times_ns = (1e9 * (self.now_s + np.sort(self._random.uniform(0, duration_s, count)))).astype(np.int64)
        indices = self.tower.client.send_requests(times_ns, [rows_per_request] * count, rows_per_request)
        self.advance_time(duration_s)
        return indices

    def start_download(self):
        self.tower.main_process.call_soon(self.tower.sync.add_transfer, "download", 10**9)

    def count_reasons(self, indices=None):
        """Also check that each row has exactly one decision, which is timely and correct."""
        self.advance_time(0.06 + self._stall_s)
        outcomes = self.tower.client.list_outcomes()
        assert outcomes["source"].all() and not outcomes["is_wrong"].any()
        assert outcomes["latency_ns"].max() <= (0.06 + self._stall_s) * 1e9
        return Counter(map(FallbackReason, label_reasons(outcomes[indices or slice(None)]).tolist()))

    def measure_on_time_share(self, indices=None):
        reasons = self.count_reasons(indices)
        return reasons[FallbackReason.NONE] / reasons.total()

    def get_latencies_s(self, indices):
        return self.tower.client.list_outcomes()["latency_ns"][indices] / 1e9

    def get_confidences(self, indices):
        model = self.tower.service.active
        rows = draw_requests(model.feature_count)[np.array(indices) % POOL_ROW_COUNT]
        return model.gate.evaluate_tower(
            model.compute_logits(rows["features"]), rows["decision_type"], rows["features"]
        )[1]

    def _record_datagram(self, source, destination, datagram):
        links = self.fleet.network.links.fleet.links
        size_bytes = len(datagram) + IP_UDP_HEADER_BYTES + links.tunnel_overhead_bytes
        assert size_bytes <= links.mtu_bytes
        self.traffic.append((self.now_s, size_bytes))
        return True
