"""A core in memory whose nodes confirm each version at once, for tests of the operator's side of a push."""

import shutil

from msgspec.structs import replace

from cellcascade.admin.deployment import create_deployment, open_deployment
from cellcascade.admin.inventory import EXAMPLE_INVENTORY_PATH, read_inventory
from cellcascade.admin.pull import pull_settings
from cellcascade.admin.push import Push
from cellcascade.generation.manifest import Release
from cellcascade.generation.operator_messages import GET_STATUS, CoreStatus
from cellcascade.link.rpc import UnreachableError
from cellcascade.node.key_cutoff import ClockReading, KeyCutoff
from cellcascade.settings import messages
from cellcascade.settings.encoding import decode_fleet, decode_settings, encode_fleet

FLEET = read_inventory(EXAMPLE_INVENTORY_PATH).fleet
CUTOFF = KeyCutoff(5, (ClockReading(7, 100.0),))


class StubCore:
    def __init__(self, directory, fleet=FLEET):
        create_deployment(directory, fleet)
        self.directory, self.initial_fleet = directory, fleet
        self.packages, self.reported_versions = {}, {}
        self.status = CoreStatus("core-1", Release(sequence=9, head=5, released=5), False, 0, None)
        self.accepts_writes = True
        self.last_versions, self.stored_versions = {}, {}
        self.nonce = "nonce"
        self.signing_keys, self.registered_counts, self.problems = {}, {}, {}

    def get_settings(self, scope=messages.CORE_SCOPE):
        return decode_settings(self.packages[scope])

    def get_fleet(self):
        if messages.CORE_SCOPE not in self.packages:
            return self.initial_fleet
        settings = self.get_settings()
        return replace(decode_fleet(settings.fleet), revoked_certificates=settings.revoked_certificates)

    def copy_directory(self, name):
        return shutil.copytree(self.directory, self.directory.with_name(name))

    async def push(self, change=lambda deployment: None, directory=None, operation=Push.push_settings, **options):
        with open_deployment((directory or self.directory) / "fleet.toml") as deployment:
            change(deployment)
            return await operation(Push(deployment, self, lambda *progress: None, **options), False)

    async def pull(self, directory):
        with open_deployment(directory / "fleet.toml") as deployment:
            return await pull_settings(deployment, self)

    async def call_method(self, peer_id, method, request, timeout_s=0):
        versions = {scope: self.get_settings(scope).version for scope in self.packages}
        version = max(versions.values(), default=0)
        match method:
            case messages.WRITE_SETTINGS if not self.accepts_writes:
                raise UnreachableError("the connection is lost")
            case messages.WRITE_SETTINGS:
                self.packages[decode_settings(request).scope] = request
            case messages.GET_CORE_SETTINGS:
                package = self.packages[max(reversed(versions), key=versions.get)] if versions else None
                fleet, counts = encode_fleet(self.get_fleet()), self.registered_counts
                return messages.CoreSettings(
                    version, fleet, package, nonce=self.nonce, registered_counts=counts, cutoff=CUTOFF
                )
            case messages.GET_PROGRESS:
                node_versions = dict.fromkeys(self.get_fleet().node_ids, version) | self.reported_versions
                return {
                    node_id: messages.NodeProgress(number, self.problems.get(node_id))
                    for node_id, number in node_versions.items()
                    if number is not None
                }
            case messages.GET_REPORTED_VERSIONS:
                return self.last_versions
            case messages.GET_STORED_VERSIONS:
                return self.stored_versions
            case messages.WRITE_SIGNING_KEY:
                self.signing_keys[peer_id] = request
            case messages.LIST_SETTINGS:
                return versions
            case messages.READ_SETTINGS:
                return self.packages[request]
        return self.status if method is GET_STATUS else method.response_type()
