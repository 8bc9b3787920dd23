"""The settings components of a whole fleet in one event loop, on real sockets with mutual TLS."""

import asyncio
import contextlib
import shutil
from functools import partial
from unittest import mock

import tomlkit

from cellcascade.admin.deployment import create_deployment, open_deployment
from cellcascade.admin.pull import pull_settings
from cellcascade.admin.push import Push
from cellcascade.config.distribution import DistributionSettings
from cellcascade.config.fleet import CoreNode, Fleet, Hub, HubMachine, Role, Tower, load_fleet
from cellcascade.config.telemetry import TelemetrySettings
from cellcascade.core.fleet_status import FleetStatus
from cellcascade.core.settings_service import CoreSettingsService
from cellcascade.generation.manifest import Release
from cellcascade.generation.operator_messages import COMMIT_REVOCATIONS, GET_STATUS, CoreStatus
from cellcascade.generation.recovery_messages import CONFIRM_REMOVAL, CONFIRM_REQUEST
from cellcascade.generation.waiting import cancel_tasks
from cellcascade.link.datagram.hub_link import HubLink
from cellcascade.link.datagram.tower_link import TowerLink
from cellcascade.link.http.server import HttpServer
from cellcascade.link.http.transport import HttpTransport
from cellcascade.link.identity.credentials import load_credentials
from cellcascade.link.rpc import Empty, RejectedError, Router
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog
from cellcascade.node.process import run_components
from cellcascade.settings.store import SettingsStore
from cellcascade.settings.sync import SettingsSync
from cellcascade.telemetry.reporting import CoreTelemetry, HubTelemetry, TowerTelemetry
from tests.local_fleet import format_host
from tests.waiting import wait_until

RELEASE = Release(sequence=9, head=5, released=5)


def build_fleet(trial_s, standby_hub=True, hub_ids=("east", "west")):
    hosts = map(format_host, range(1, 20))
    return Fleet(
        format_version=1,
        cores=tuple(CoreNode(id=name, host=next(hosts), witness=name == "witness") for name in ("a", "b", "witness")),
        hubs=tuple(
            Hub(hub, tuple(HubMachine(id=f"{hub}-{name}", host=next(hosts)) for name in "abc")) for hub in hub_ids
        ),
        towers=tuple(Tower(id=tower_id, hub="east", standby_hub=standby_hub) for tower_id in ("mobile", "fixed")),
        distribution=DistributionSettings(poll_interval_s=0.2, settings_trial_s=trial_s),
        telemetry=TelemetrySettings(report_interval_s=0.5),
    )


class CurrentOffers:
    """Replaces the generation polls, which tell a tower the version that each running machine offers."""

    def __init__(self, fleet):
        self._fleet = fleet

    def get(self, machine_id, default):
        is_running = machine_id in self._fleet._tasks
        return self._fleet.contexts[machine_id].offered_settings_version if is_running else default


class SettingsFleet:
    def __init__(self, directory):
        self.directory = directory
        self.fleet_path = directory / "fleet.toml"
        self.contexts, self.stores, self.statuses, self._tasks = {}, {}, {}, {}
        self.syncs = {}
        self.offers = CurrentOffers(self)
        self.is_core_recovered = self.has_hub_quorum = True
        self.confirmed_versions = []

    def start_node(self, node_id):
        directory = self.directory / "nodes" / node_id
        if not directory.exists():
            fleet = load_fleet(self.fleet_path)
            shutil.copytree(self.directory / "credentials" / node_id, directory)
            name = "fleet.toml" if node_id in fleet.cores_by_id else f"hubs/{fleet.get_hub(node_id).id}.toml"
            shutil.copy(self.directory / name, directory / "fleet.toml")
        context = NodeContext(node_id, load_fleet(directory / "fleet.toml"), None, EventLog(node_id, lambda _: None))
        store = SettingsStore(context, load_credentials(directory), lambda fleet: None)
        self.contexts[node_id], self.stores[node_id] = context, store
        self._tasks[node_id] = asyncio.create_task(self._run_node(context, store))

    async def stop_node(self, node_id):
        task = self._tasks.pop(node_id)
        assert not task.done(), task.exception()
        await cancel_tasks([task])

    async def wait_for_reports(self, missing_ids=()):
        """Wait until exactly the running nodes are connected to both sites."""
        expected = self._tasks.keys() - missing_ids
        await wait_until(
            lambda: all(self.statuses[site].create_summarizer().states.keys() == expected for site in "ab"), 30, 0.1
        )

    @contextlib.contextmanager
    def edit_fleet_file(self):
        document = tomlkit.parse(self.fleet_path.read_text())
        yield document
        self.fleet_path.write_text(tomlkit.dumps(document))

    async def call_core(self, core_id, method, request, holder_id="operator"):
        credentials = load_credentials(self.directory / "credentials" / holder_id)
        async with HttpTransport.for_operator(load_fleet(self.fleet_path), credentials) as transport:
            return await transport.call_method(core_id, method, request)

    async def pull(self):
        with open_deployment(self.fleet_path) as deployment:
            credentials = load_credentials(self.fleet_path.parent / "credentials" / "operator")
            async with HttpTransport.for_operator(deployment.fleet, credentials) as transport:
                return await pull_settings(deployment, transport)

    async def push(self, change=lambda deployment: None, operation=Push.push_settings, force=False):
        with open_deployment(self.fleet_path) as deployment:
            change(deployment)
            credentials = load_credentials(self.fleet_path.parent / "credentials" / "operator")
            async with HttpTransport.for_operator(deployment.fleet, credentials) as transport:
                return await operation(Push(deployment, transport, lambda *progress: None), force)

    async def _run_node(self, context, store):
        router, credentials = Router(), store.credentials
        if store.role is Role.TOWER:
            context.settings_offers = self.offers
            link = TowerLink(context, credentials)
            await run_components(
                context, link, TowerTelemetry(context, link), SettingsSync(context, link, router, store)
            )

        async def get_status(peer, request):
            return CoreStatus("a", RELEASE, False, 0, None)

        async def commit_revocations(peer, request):
            if not self.has_hub_quorum:
                raise RejectedError("waiting for east, west")
            self.confirmed_versions.append(request.settings_version)
            return Empty()

        async def confirm_removal(peer, removal):
            if not self.has_hub_quorum:
                raise RejectedError(f"only {', '.join(removal.hub_ids)} has generation 5")
            return Empty()

        async with HttpTransport(context, credentials) as transport:
            if store.role is Role.HUB:
                sync = self.syncs[context.node_id] = SettingsSync(context, transport, router, store)
                components = [
                    HubLink(context, credentials, router),
                    HubTelemetry(context, transport, router, dict),
                    sync,
                ]
            else:
                router.add_handler(GET_STATUS, get_status)
                router.add_handler(COMMIT_REVOCATIONS, commit_revocations)
                router.add_handler(CONFIRM_REMOVAL, confirm_removal)
                router.add_handler(CONFIRM_REQUEST, mock.AsyncMock(return_value=Empty()))
                status = self.statuses[context.node_id] = FleetStatus(context, router)
                components = [
                    CoreTelemetry(context, transport, partial(status.store_core_report, context.node_id)),
                    CoreSettingsService(context, transport, router, store, status, lambda: self.is_core_recovered),
                ]
            await run_components(context, HttpServer(context, credentials, router), *components)


@contextlib.asynccontextmanager
async def run_fleet(directory, trial_s=20, **options):
    fleet, nodes = build_fleet(trial_s, **options), SettingsFleet(directory)
    create_deployment(directory, fleet)
    try:
        for node_id in fleet.node_ids:
            nodes.start_node(node_id)
        await wait_until(lambda: len(nodes.statuses) == 3)
        await nodes.wait_for_reports()
        yield nodes
    finally:
        for node_id in list(nodes._tasks):
            await nodes.stop_node(node_id)
