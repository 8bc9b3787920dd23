"""Selects the tower reports that a hub machine sends to one site in full (journal/core-scale.md). No I/O."""

import math
from collections.abc import Mapping

from cellcascade.telemetry.messages import HubReport, NodeReport, ReportResponse
from cellcascade.telemetry.node_index import NodeIndex


class ReportFilter:
    """A report is sent if the site has requested it, if the tower's state has changed, or once per refresh interval.

    Beyond the site's `max_changed_share`, the last two kinds wait for a later call.
    """

    def __init__(self) -> None:
        self._response = ReportResponse()
        self._acknowledged_keys: dict[str, object] = {}
        """Only of the towers in the last acknowledged report. Any other may have reported through another machine."""
        self._sent_keys: dict[str, object] = {}

    def build_report(self, machine: NodeReport, towers: Mapping[str, NodeReport], index: NodeIndex) -> HubReport:
        """`index` has the hub's own towers."""
        interval_ms, requested_ids = self._response.refresh_interval_ms, self._response.requested_ids
        keys = self._sent_keys = {key: _compute_key(item, interval_ms) for key, item in towers.items() if interval_ms}
        omitted_ids = keys.keys() - requested_ids
        changed_ids = [key for key in keys if key in omitted_ids and keys[key] != self._acknowledged_keys.get(key)]
        changed_ids.sort(key=lambda key: hash((towers[key].boot_id, towers[key].uptime_ms)))  # So that none starves.
        count = math.ceil(self._response.max_changed_share * len(towers))
        omitted_ids.difference_update(changed_ids[:count])
        for key in changed_ids[count:]:
            del keys[key]
        masked_ids = omitted_ids.intersection(index.bit_indices if index.digest == self._response.index_digest else ())
        sent = {key: towers[key] for key in towers if key not in omitted_ids}
        return HubReport(machine, sent, sorted(omitted_ids - masked_ids), index.encode_mask(masked_ids), index.digest)

    def handle_response(self, response: ReportResponse) -> None:
        """`response` acknowledges the last result of `build_report`."""
        self._response, self._acknowledged_keys = response, self._sent_keys


def _compute_key(report: NodeReport, interval_ms: int) -> object:
    """Return the values that the core must learn without delay. The random `boot_id` spreads the refreshes."""
    return (
        (report.boot_id + report.uptime_ms) // interval_ms,
        report.boot_id,
        report.generation,
        report.generation_decisions > 0,
        report.oldest_retained_base > 0,
        report.settings_version,
        report.is_parent_standby,
        report.is_escalating_to_standby,
        tuple(report.conditions),
    )
