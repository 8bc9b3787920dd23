import asyncio
from functools import partial

import msgspec
import pytest

from cellcascade import __version__
from cellcascade.config.fleet import Role
from cellcascade.config.links import LinkSettings
from cellcascade.config.telemetry import TelemetrySettings
from cellcascade.core.dashboard.fleet_metrics import list_hub_samples
from cellcascade.core.fleet_status import FleetStatus
from cellcascade.generation.load_report import LoadReport
from cellcascade.link.rpc import Peer, RejectedError, Router
from cellcascade.model.spec import DecisionType
from cellcascade.model.training.action_costs import CostComparison
from cellcascade.telemetry.escalations import EscalationAccount, MissCause, sum_histogram_increments
from cellcascade.telemetry.messages import COUNTER_NAMES, REPORT_HUB, REPORT_TOWER, HubReport, NodeReport
from cellcascade.telemetry.metrics import format_samples
from cellcascade.telemetry.problems import list_problems
from cellcascade.telemetry.reporting import CoreTelemetry, HubTelemetry, TowerTelemetry
from tests.telemetry.support import (
    DirectTransport,
    build_fleet,
    build_report,
    create_context,
    run_components,
)
from tests.waiting import wait_until


class CoreSite:
    def __init__(self, fleet, site_id="core-a"):
        self.context, self.router = create_context(fleet, site_id), Router()
        self.status = FleetStatus(self.context, self.router)

    async def send_report(self, report, tower_id="tower-0-0"):
        transport = DirectTransport(Peer("hub-0-a", Role.HUB), {"core": self.router})
        await transport.call_method("core", REPORT_HUB, HubReport(build_report(0, {}), {tower_id: report}))

    def get_summary(self):
        return self.status.create_summarizer().summarize_fleet()


async def test_reports_reach_both_sites_despite_a_dead_and_a_partitioned_machine_and_then_expire():
    fleet = build_fleet(telemetry=TelemetrySettings(report_interval_s=0.02))
    sites = {site_id: CoreSite(fleet, site_id) for site_id in ("core-a", "core-b")}
    routers = {site_id: site.router for site_id, site in sites.items()} | {"hub-0-b": Router(), "hub-0-c": Router()}
    machines = [
        HubTelemetry(
            create_context(fleet, machine_id), DirectTransport(Peer(machine_id, Role.HUB), peers), routers[machine_id]
        )
        for machine_id, peers in (("hub-0-b", {}), ("hub-0-c", routers))
    ]
    towers = []
    for generation, tower_id in enumerate(("tower-0-0", "tower-0-1"), start=4):
        context = create_context(fleet, tower_id)
        context.metrics["generation"] = generation
        towers.append(TowerTelemetry(context, DirectTransport(Peer(tower_id, Role.TOWER), routers)))
    async with run_components(*machines):
        async with run_components(*towers):
            await wait_until(
                lambda: all(site.get_summary().towers.generation_counts == {4: 1, 5: 1} for site in sites.values())
            )
        await wait_until(lambda: not sites["core-a"].status.count_connected_towers())


async def test_hub_does_not_forward_the_load_reports_of_a_tower():
    fleet, router = build_fleet(telemetry=TelemetrySettings(report_interval_s=0.02)), Router()
    site = CoreSite(fleet)
    transport = DirectTransport(Peer("hub-0-a", Role.HUB), dict.fromkeys(fleet.site_ids, site.router))
    machine = HubTelemetry(create_context(fleet, "hub-0-a"), transport, router)
    report = build_report(1, {}, loads={1: LoadReport("x" * 10**5)})
    await DirectTransport(Peer("tower-0-0", Role.TOWER), {"hub": router}).call_method("hub", REPORT_TOWER, report)

    async with run_components(machine):
        await wait_until(site.status.count_connected_towers)
        assert not site.status.get_connected_nodes()["tower-0-0"].newest.loads


@pytest.mark.parametrize(("budget_per_direction", "expected_ratio"), [(False, 0.75), (True, 0.5)])
async def test_summary_has_the_rates_between_the_last_two_reports(budget_per_direction, expected_ratio):
    site = CoreSite(build_fleet(links=LinkSettings(budget_per_direction=budget_per_direction)))
    counters = {"decisions_total": 4100, "low_confidence_total": 200, "escalated_total": 150}
    counters |= {"fallbacks_total:timeout": 50, "link_bytes_total:up": 125_000, "link_bytes_total:down": 250_000}
    await site.send_report(build_report(10, {"decisions_total": 100}))
    await site.send_report(build_report(12, counters, generation=3, transfer_size_bytes=8, transfer_received_bytes=2))
    summary = site.get_summary()
    assert msgspec.structs.astuple(summary.towers.traffic) == (
        2000,
        0.05,
        0.75,
        {"timeout": 25},
        2 * expected_ratio,
        {},
        {},
        {},
        0,
    )
    assert (summary.towers.max_budget_ratio, summary.towers.transfer_share) == (expected_ratio, 0.25)
    assert [hub.tower_generations for hub in summary.hubs] == [[3, None], [None]]


@pytest.mark.parametrize(
    ("low_confidence_count", "late_local_count", "expected_share"),
    [(92, 0, 1), (88, 0, 1), (90, 5000, 1), (100, 5000, 0.9)],
)
async def test_on_time_share_ignores_rows_in_flight_and_late_confident_rows(
    low_confidence_count, late_local_count, expected_share
):
    site = CoreSite(build_fleet())
    counters = {"low_confidence_total": low_confidence_count, "fallbacks_total:local_deadline": late_local_count}
    await site.send_report(build_report(1, {}))
    await site.send_report(build_report(2, counters | {"escalated_total": 90}))
    assert site.get_summary().towers.traffic.on_time_share == expected_share


async def test_repeated_reordered_and_restarted_reports_are_not_counted_twice():
    site = CoreSite(build_fleet())
    for boot_id, uptime_s, decision_count in [
        (1, 1, 100),
        (1, 3, 300),
        (1, 3, 300),
        (1, 2, 200),
        (1, 4, 400),
        (2, 1, 5),
        (2, 2, 12),
    ]:
        await site.send_report(build_report(uptime_s, {"decisions_total": decision_count}, boot_id))
    assert site.status.compute_hub_totals("hub-0").counters["decisions_total"] == 307


@pytest.mark.parametrize("counter_count", [3, len(COUNTER_NAMES) + 2])
async def test_report_of_another_release_contributes_the_shared_counters(counter_count):
    site = CoreSite(build_fleet())
    for value in (1, 2):
        await site.send_report(msgspec.structs.replace(build_report(value, {}), counters=(value,) * counter_count))
    assert site.get_summary().towers.traffic.decisions_per_s == 1


@pytest.mark.parametrize("standby_hub", [False, "hub-2"])
async def test_nodes_cannot_report_for_another_hub(standby_hub):
    fleet = build_fleet((2, 1, 0))
    towers = tuple(msgspec.structs.replace(tower, standby_hub=standby_hub) for tower in fleet.towers)
    site = CoreSite(fleet := msgspec.structs.replace(fleet, towers=towers))
    await site.send_report(build_report(1, {}), tower_id="tower-1-0")
    assert not site.status.count_connected_towers()
    routers = {"hub-0-a": Router()}
    HubTelemetry(create_context(fleet, "hub-0-a"), None, routers["hub-0-a"])
    transport = DirectTransport(Peer("tower-1-0", Role.TOWER), routers)
    with pytest.raises(RejectedError, match="not a tower of hub hub-0"):
        await transport.call_method("hub-0-a", REPORT_TOWER, build_report(1, {}))


async def test_reports_of_core_nodes_carry_versions_and_bounded_conditions():
    fleet = build_fleet(telemetry=TelemetrySettings(report_interval_s=0.02))
    site, witness = CoreSite(fleet), create_context(fleet, "witness")
    witness.settings_version = 7
    witness.conditions.update({f"problem_{index}": "x" * 5000 for index in range(20)})
    reporters = [
        CoreTelemetry(
            context,
            DirectTransport(Peer(context.node_id, Role.CORE), {"core-a": site.router}),
            partial(site.status.store_core_report, context.node_id),
        )
        for context in (site.context, witness)
    ]
    async with run_components(*reporters):
        await wait_until(lambda: site.status.create_summarizer().states.keys() == {"core-a", "witness"})
        report = site.status.create_summarizer().states["witness"].newest
        assert (report.software_version, report.settings_version) == (__version__, 7)
        assert report.conditions == {f"problem_{index}": "x" * 300 for index in range(8)}


async def test_miss_causes_stage_times_and_link_figures_reach_the_summary_and_the_log():
    fleet, events = build_fleet((1,), telemetry=TelemetrySettings(report_interval_s=0.01)), []
    context, account = create_context(fleet, "tower-0-0", events.append), EscalationAccount()
    context.metrics.update(link_round_trip_seconds=0.038, link_loss_ratio=0.02, link_mtu_bytes=1280)
    site, router, reports = CoreSite(build_fleet((1,))), Router(), []

    async def handle_report(peer, report):
        reports.append(report)
        account.record_times(0.0004, 0.001, 0.038, 0.004, 98)
        account.record_times(0.0004, 0.001, 0.055, 0.004, 2)
        account.record_miss(MissCause.LINK_LOSS, 7)
        account.record_miss(MissCause.HUB_QUEUE, 1)
        context.metrics["escalated_total"] += 100
        context.metrics["fallbacks_total:timeout"] += 8
        return {}

    router.add_handler(REPORT_TOWER, handle_report)
    transport = DirectTransport(Peer("tower-0-0", Role.TOWER), {"hub-0-a": router})
    async with run_components(TowerTelemetry(context, transport, account=account)):
        await wait_until(lambda: len(reports) >= 3)
    for report in reports[:3]:
        await site.send_report(report)
    (tower,) = site.status.create_summarizer().list_towers("tower-0-0").towers
    assert (tower.round_trip_ms, tower.loss_ratio, tower.mtu_bytes) == (38, 0.02, 1280)
    assert "1280 bytes" in tower.conditions["path_mtu_reduced"]
    assert [time.p99_ms for time in tower.traffic.stage_times.values()] == [0.5, 1, None, 5]
    assert tower.traffic.stage_times["link"].mean_ms == pytest.approx(38.34, abs=0.02)
    assert "hub-0 (92.6% on time, link_loss)" in str(list_problems(None, site.get_summary()))
    assert site.status.compute_hub_totals("hub-0").histograms[:, :-1].sum(axis=1).tolist() == [200] * 4
    assert [event["misses"] for event in events] == [{"link_loss": 7, "hub_queue": 1}] * len(reports)


def test_histogram_increments_are_exact_when_a_total_wraps():
    account = EscalationAccount()
    account.record_times(0, 0, 0.25, 0, 2**32 - 1)
    earlier = account.encode_histograms()
    account.record_times(0, 0, 0.25, 0, 3)
    increments = sum_histogram_increments([(earlier, account.encode_histograms()), (b"", earlier)])
    assert increments[2, -2:].tolist() == [3, 750]


def test_reports_are_compatible_with_release_0_4_3_in_both_directions():
    fields = msgspec.structs.fields(NodeReport)[: NodeReport.__struct_fields__.index("fleet_format")]
    old_type = msgspec.defstruct("OldReport", [(field.name, field.type) for field in fields], array_like=True)
    report = build_report(1, {}, round_trip_ms=9, fleet_format=2)
    forwarded = msgspec.msgpack.encode(msgspec.msgpack.decode(msgspec.msgpack.encode(report), type=old_type))
    assert msgspec.msgpack.decode(forwarded, type=NodeReport) == build_report(1, {}, round_trip_ms=9)


async def test_hub_reports_follow_the_sites_of_the_fleet_file():
    fleet = build_fleet(telemetry=TelemetrySettings(report_interval_s=0.02))
    site, router = CoreSite(fleet, "core-b"), Router()
    context = create_context(msgspec.structs.replace(fleet, cores=fleet.cores[:1]), "hub-0-a")
    hub = HubTelemetry(context, DirectTransport(Peer("hub-0-a", Role.HUB), {"core-b": site.router}), router)
    tower = DirectTransport(Peer("tower-0-0", Role.TOWER), {"hub-0-a": router})
    async with run_components(hub):
        await asyncio.sleep(0.1)  # core-a is unreachable.

        context.set_fleet(msgspec.structs.replace(fleet, cores=fleet.cores[1:2]))

        await wait_until(lambda: "hub-0-a" in site.status.get_known_nodes())
        await tower.call_method("hub-0-a", REPORT_TOWER, build_report(1, {}))
        await wait_until(lambda: "tower-0-0" in site.status.get_known_nodes())


async def test_site_exports_the_actions_and_the_cost_regressions_of_a_hub():
    site = CoreSite(build_fleet())
    worse = (CostComparison(DecisionType.INTERFERENCE, False, 200, 60, 20, 40),)
    for tower_id in ("tower-0-0", "tower-0-1"):
        await site.send_report(build_report(1, {}, action_counts=((5, 1),)), tower_id)
        await site.send_report(build_report(2, {}, action_counts=((9, 2), (0, 3)), cost_comparisons=worse), tower_id)

    samples = list_hub_samples(site.get_summary().hubs[0], site.status.compute_hub_totals("hub-0"), released=1)

    lines = b"".join(format_samples("", samples)).decode().splitlines()
    assert 'fleet_actions_total{action="0",decision_type="handoff",hub="hub-0"} 8.0' in lines
    assert 'fleet_actions_total{action="1",decision_type="interference",hub="hub-0"} 6.0' in lines
    assert 'fleet_cost_regression{decision_type="interference",hub="hub-0",model="tower"} 1.0' in lines
