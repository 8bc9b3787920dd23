"""The runbook's repairs, which the operator applies after the faults."""

import re
from collections.abc import Container

from cellcascade.config.fleet import Hub
from cellcascade.core.quorum.writer import CONDITION_NAME as QUORUM_CONDITION
from cellcascade.core.recovery.coordinator import HUBS_CONDITION
from cellcascade.hub.deltas.replica import RECOVERY_CONDITION
from cellcascade.hub.deltas.store import VERDICTS_NAME
from cellcascade.hub.generations import register
from cellcascade.lab.simulation.network import VirtualNetwork


def list_hub_waits(network: VirtualNetwork) -> list[str]:
    """Return the explanations of the conditions in which a core site waits for hubs."""
    conditions = [network.nodes[site_id].context.conditions for site_id in network.fleet.site_ids]
    return [item[name] for item in conditions for name in (HUBS_CONDITION, QUORUM_CONDITION) if name in item]


def list_awaited_hubs(network: VirtualNetwork) -> set[str]:
    return set(re.findall(r"hub-\d+", " ".join(list_hub_waits(network))))


def delete_unreadable_records(network: VirtualNetwork, hub: Hub) -> None:
    """Follow the runbook for each machine of the awaited `hub` that reports an unreadable register."""
    for node in (network.nodes[machine.id] for machine in hub.machines):
        if register.UNREADABLE_CONDITION in node.context.conditions:
            node.process.kill()
            node.disk.delete_file(register.FILE_NAME)
            node.restart()


def delete_unreadable_deltas(network: VirtualNetwork, decided_ids: Container[str]) -> None:
    """Follow the runbook for each undecided delta whose only copy the condition of a hub machine names."""
    for node in map(network.nodes.__getitem__, network.fleet.machines_by_id):
        others = [other for other in network.nodes.values() if other is not node]
        explanation = node.context.conditions.get("deltas_unreadable", "")
        names = {
            f"deltas/{delta_id}"
            for delta_id in node.disk.list_files("deltas")
            if delta_id not in decided_ids
            and f"'deltas/{delta_id}'" in explanation
            and not any(other.disk.files.keys() & {f"deltas/{delta_id}", f"outbox/{delta_id}"} for other in others)
        } & node.disk.unreadable_names
        if names:
            node.process.kill()
            for name in sorted(names):
                node.disk.delete_file(name)
            node.restart()


def delete_unreadable_verdicts(network: VirtualNetwork) -> None:
    """Follow the runbook for each unreadable verdict table that a hub machine keeps because a peer is recovering."""
    for hub in network.fleet.hubs:
        nodes = [network.nodes[machine.id] for machine in hub.machines]
        waiting_nodes = [node for node in nodes if RECOVERY_CONDITION in node.context.conditions]
        for node in waiting_nodes:
            if len(waiting_nodes) > 1 and VERDICTS_NAME in node.disk.unreadable_names:
                node.process.kill()
                node.disk.delete_file(VERDICTS_NAME)
                node.restart()
