"""The protocol components of one core node, on any store and transport."""

import asyncio
from functools import partial

from cellcascade.core.audit import log_rejection
from cellcascade.core.fleet_status import FleetStatus
from cellcascade.core.folding.batch_intake import BatchIntake
from cellcascade.core.folding.outlier_refusals import OutlierRefusals
from cellcascade.core.folding.round_committer import RoundCommitter
from cellcascade.core.format_gate import FormatGate
from cellcascade.core.operator_gate import OperatorGate
from cellcascade.core.operator_service import OperatorService
from cellcascade.core.quorum.client import QuorumClient
from cellcascade.core.quorum.finalizer import FoldFinalizer
from cellcascade.core.quorum.writer import QuorumWriter
from cellcascade.core.recovery.backup import BackupService
from cellcascade.core.recovery.coordinator import RecoveryCoordinator
from cellcascade.core.recovery.inventory_service import InventoryService
from cellcascade.core.recovery.pending_imports import PendingImports
from cellcascade.core.registry_service import add_registry_handlers
from cellcascade.core.relay import add_relay_handlers
from cellcascade.core.release.branch_limit import BranchLimit
from cellcascade.core.release.importer import Importer
from cellcascade.core.release.releaser import Releaser
from cellcascade.core.release.validation_set import ValidationSetService
from cellcascade.core.release.watch import add_watch_handler
from cellcascade.core.release_server import add_release_handlers
from cellcascade.core.revocation_service import RevocationService
from cellcascade.core.rollout_service import RolloutService
from cellcascade.core.store.archive_reader import add_archive_handlers
from cellcascade.core.store.interface import Store
from cellcascade.core.store.leadership import Leadership
from cellcascade.core.store.maintenance import Maintenance
from cellcascade.core.store.replica import Replica
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.telemetry.reporting import CoreTelemetry


class CoreService:
    def __init__(
        self, context: NodeContext, transport: Transport, router: Router, store: Store, keyring: Keyring
    ) -> None:
        is_witness = context.fleet.cores_by_id[context.node_id].witness
        site_router = Router() if is_witness else router  # A witness only stores data, and serves no other call.
        router.on_operator_rejected = partial(log_rejection, context.log)
        self.fleet_status = FleetStatus(context, site_router)
        self.replica = replica = Replica(context, transport, router, store, keyring)
        telemetry = CoreTelemetry(context, transport, partial(self.fleet_status.store_core_report, context.node_id))
        self._runners = [Maintenance(context, replica).run, telemetry.run]
        gate = FormatGate(context, replica, self.fleet_status)
        replica.check_format, replica.get_connected_format = gate.check_can_commit, gate.get_connected_format
        count_towers = self.fleet_status.count_connected_towers
        leadership = Leadership(context, store, replica, count_towers, lambda: keyring.can_sign() and gate.can_lead())
        self.fleet_status.is_leader = leadership.is_leader
        site_router = self.operator_gate = OperatorGate(site_router, leadership)
        outliers = OutlierRefusals(context, transport, site_router)
        intake = BatchIntake(context, site_router, replica, leadership, self.fleet_status, outliers)
        releaser = Releaser(context, replica, leadership, self.fleet_status)
        importer = Importer(context, site_router, replica, leadership, releaser)
        self.get_status = OperatorService(
            context, site_router, replica, leadership, intake, releaser, keyring
        ).get_status
        RolloutService(context, site_router, replica, leadership, importer, releaser)
        ValidationSetService(context, site_router, replica, leadership)
        revocations = RevocationService(context, site_router, replica, leadership)
        self.has_confirmed_revocations = revocations.has_confirmed_revocations
        self._runners.append(revocations.run)
        add_watch_handler(site_router, replica)
        if not is_witness:
            client = QuorumClient(context, transport, router, leadership.is_leader)
            client.advise_hub_upgrade = gate.advise_hub_upgrade
            client.get_reporting_ids = self.fleet_status.get_connected_nodes
            writer = QuorumWriter(context, site_router, replica, leadership, client, keyring)
            coordinator = RecoveryCoordinator(
                context, transport, site_router, replica, leadership, client, writer, self.fleet_status, keyring
            )
            self.operator_gate.on_call = coordinator.record_call
            inventory = InventoryService(context, transport, site_router, replica, leadership, intake, keyring)
            add_release_handlers(context, router, replica, client, keyring, coordinator.is_outdated, gate.can_lead)
            add_archive_handlers(context, router, replica, keyring)
            add_relay_handlers(context, transport, router)
            BackupService(context, site_router, replica, leadership, coordinator, inventory.archived_tips, keyring)
            add_registry_handlers(context, router, replica, leadership)
            self._runners += [
                self.fleet_status.run,
                client.run,
                writer.run,
                FoldFinalizer(context, replica, leadership, writer, releaser).run,
                leadership.run,
                partial(gate.run, leadership),
                importer.run,
                PendingImports(context, replica, leadership, importer).run,
                BranchLimit(context, replica, leadership).run,
                inventory.run,
                outliers.run,
                coordinator.run,
                RoundCommitter(context, replica, leadership, self.fleet_status, intake, importer, releaser).run,
                releaser.run,
            ]

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for run_component in self._runners:
                tasks.create_task(run_component())
