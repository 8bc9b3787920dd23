"""The nodes that a hub machine communicates with, read from the current fleet file."""

from cellcascade.config.fleet import Role
from cellcascade.link.rpc import Peer, RejectedError
from cellcascade.node.context import NodeContext


def list_peer_ids(context: NodeContext) -> list[str]:
    """Return the other machines of this machine's hub."""
    return [machine.id for machine in context.fleet.get_hub(context.node_id).machines if machine.id != context.node_id]


def check_hub_member(context: NodeContext, peer: Peer) -> None:
    """Raise RejectedError unless `peer` is a tower or a machine of this machine's hub."""
    fleet = context.fleet
    hub_id = fleet.get_hub(context.node_id).id
    if fleet.get_role(peer.node_id) not in (Role.TOWER, Role.HUB) or fleet.get_hub(peer.node_id).id != hub_id:
        raise RejectedError(f"{peer.node_id} does not belong to hub {hub_id}")


def check_tower_or_guest(context: NodeContext, peer: Peer) -> bool:
    """Like `check_hub_member`, but also admit the towers whose standby this hub is. Return whether `peer` is one."""
    if context.fleet.is_guest_of_hub(peer.node_id, context.fleet.get_hub(context.node_id).id):
        return True
    check_hub_member(context, peer)
    return False
