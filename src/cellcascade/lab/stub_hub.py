"""A hub machine for benchmarks and tests of the core. It runs the real register, and downloads nothing."""

from cellcascade.generation.chain import list_generations_in_force
from cellcascade.generation.quorum import decode_release
from cellcascade.hub.generations.register import Holdings, HubRegister
from cellcascade.link.http.server import HttpServer
from cellcascade.link.http.transport import HttpTransport
from cellcascade.link.identity.credentials import Credentials
from cellcascade.link.rpc import Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.node.process import run_components


def create_stub_register(context: NodeContext, transport: Transport, router: Router) -> HubRegister:
    """Return a register that claims to store each generation which its newest release requires."""

    def get_holdings() -> Holdings:
        if not register.records.releases:
            return Holdings(None, 0, ())
        release = decode_release(register.records.releases[0])
        numbers = *release.list_required_generations(), *list_generations_in_force(release)
        return Holdings(None, release.sequence, numbers)

    register: HubRegister = HubRegister(context, transport, router, get_holdings)
    return register


async def serve_stub_register(context: NodeContext, credentials: Credentials) -> None:
    """Serve the register on the machine's address until cancelled."""
    async with HttpTransport(context, credentials) as transport:
        create_stub_register(context, transport, router := Router())
        await run_components(context, HttpServer(context, credentials, router))
