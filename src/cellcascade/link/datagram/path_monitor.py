"""Replaces a tower's silent flows, probes its path MTU and reports the state of its link. It performs no I/O."""

import math
from collections.abc import Callable
from statistics import median

from cellcascade.link.budget.buckets import TrafficClass
from cellcascade.link.datagram.envelope import CALL_CHANNEL
from cellcascade.link.datagram.frames import RequestKind
from cellcascade.link.datagram.link_scheduler import LinkScheduler
from cellcascade.link.datagram.tower_session import MachineState
from cellcascade.node.context import NodeContext

_SILENCE_TIMEOUT_S, _OUTAGE_SILENCE_TIMEOUT_S = 2.0, 10.0
"""The second applies once new source ports have not restored any path to the hub."""
_MTU_PROBE_COUNT, _MTU_PROBE_PERIOD = 3, 30
"""A lowered MTU is probed at this many consecutive checks, and then once in each period of checks."""


class PathMonitor:
    def __init__(
        self,
        context: NodeContext,
        scheduler: LinkScheduler,
        change_source_port: Callable[[MachineState], None],
        is_standby: bool,
    ) -> None:
        self._context = context
        self._scheduler = scheduler
        self._change_source_port = change_source_port
        self._is_standby = is_standby
        self._low_mtu_check_count = 0

    def check_paths(self, now_s: float) -> None:
        """Call this once a second."""
        timeout_s = _OUTAGE_SILENCE_TIMEOUT_S if self._scheduler.is_in_outage(now_s) else _SILENCE_TIMEOUT_S
        for machine in self._scheduler.machines.values():
            flows = machine.flows.values()
            if any(flow.sent_s > flow.unanswered_since_s + timeout_s for flow in flows):
                self._change_source_port(machine)
                for flow in flows:
                    flow.unanswered_since_s = math.inf
        sibling = self._scheduler.sibling
        if sibling and not self._scheduler.is_active(now_s) and (self._is_standby or sibling.is_active(now_s)):
            self._scheduler.model.copy_rates(sibling.model)  # Heartbeats and probes are too small to measure the link.
        self._probe_mtu(now_s)
        self._update_metrics()

    def _probe_mtu(self, now_s: float) -> None:
        scheduler, mtu = self._scheduler, self._scheduler.mtu
        count = self._low_mtu_check_count = self._low_mtu_check_count + 1 if mtu.size_bytes < mtu.max_bytes else 0
        is_due = count and (count <= _MTU_PROBE_COUNT or count % _MTU_PROBE_PERIOD == 0)
        is_due = is_due or (scheduler.sync_call_count and mtu.is_suspect())  # A stalled transfer sends little else.
        if is_due and (machines := scheduler.list_live_machines()):
            machine = max(machines, key=lambda machine: machine.answered_s)
            frame = bytes([RequestKind.ECHO]).ljust(mtu.max_bytes - scheduler.datagram_overhead_bytes)
            scheduler.send_request(
                machine, CALL_CHANNEL, TrafficClass.CONTROL, frame, len(frame), lambda *_: None, now_s, now_s + 1
            )

    def _update_metrics(self) -> None:
        scheduler, mtu = self._scheduler, self._scheduler.mtu
        round_trips_s: dict[bool, list[float]] = {}
        for machine in scheduler.list_live_machines():
            for channel, flow in machine.flows.items():
                if flow.min_round_trip_s < math.inf:
                    round_trips_s.setdefault(channel == CALL_CHANNEL, []).append(flow.min_round_trip_s)
        if not round_trips_s:
            if self._is_standby:
                self._context.metrics.pop("standby_round_trip_seconds", None)
            return
        round_trip_s = round(median(round_trips_s.get(False) or round_trips_s[True]), 4)
        if self._is_standby:
            self._context.metrics["standby_round_trip_seconds"] = round_trip_s
        else:
            self._context.metrics.update(
                link_round_trip_seconds=round_trip_s,
                link_rate_bytes_per_second=round(scheduler.model.rate_bytes_per_s),
                link_loss_ratio=round(scheduler.losses.get_measured_loss_rate(), 4),
                link_mtu_bytes=mtu.size_bytes if self._low_mtu_check_count > _MTU_PROBE_COUNT else mtu.max_bytes,
            )
