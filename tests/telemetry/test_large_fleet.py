"""A site receives and summarizes a bounded number of towers per second, however many the fleet has."""

import asyncio
from collections import Counter
from unittest import mock

import pytest
from msgspec.structs import replace

from cellcascade.config.fleet import Role
from cellcascade.core import fleet_status
from cellcascade.core.contacts import Contacts
from cellcascade.core.fleet_status import FleetStatus
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.link.rpc import Peer, RetryLaterError, Router
from cellcascade.model.spec import DecisionType
from cellcascade.model.training.scores import HeadScore
from cellcascade.telemetry.messages import REPORT_HUB, REPORT_TOWER, ReportResponse
from cellcascade.telemetry.node_index import NodeIndex
from cellcascade.telemetry.report_filter import ReportFilter
from cellcascade.telemetry.reporting import HubTelemetry
from cellcascade.telemetry.summarizer import FleetSummarizer
from tests.telemetry.support import DirectTransport, build_fleet, build_report, create_context, run_components

TOWER_COUNT = 100
REFRESH_INTERVAL_S = 20
SCORES = (HeadScore(DecisionType.HANDOFF, 1.0, (3, 0), (3, 0)),)


@pytest.fixture(autouse=True)
def small_limits(monkeypatch):
    monkeypatch.setattr(fleet_status, "MAX_ON_DEMAND_TOWER_COUNT", 0)
    monkeypatch.setattr(fleet_status, "REFRESHED_TOWERS_PER_S", TOWER_COUNT / REFRESH_INTERVAL_S)


class ReportingHub:
    def __init__(self):
        self.fleet = build_fleet((TOWER_COUNT,))
        self.changes = {tower_id: {} for tower_id in self.fleet.towers_by_id}
        """The fields in which each reporting tower differs from the default."""
        self._filter, self._uptime_s = ReportFilter(), 0
        self.restart_site()

    def restart_site(self):
        self._router, self.site_context = Router(), create_context(self.fleet, "core-a")
        self.status = FleetStatus(self.site_context, self._router)
        self.status.list_served_generations = lambda: [1]

    async def send_reports(self, round_count, is_delivered=True):
        """Return how many reports of each tower were sent in full."""
        counts = Counter()
        for _ in range(round_count):
            await asyncio.sleep(2)
            self._uptime_s += 2
            report = build_report(self._uptime_s, {"decisions_total": 10 * self._uptime_s}, generation=1, scores=SCORES)
            towers = {
                key: replace(report, **{"boot_id": 200 * int(key.rpartition("-")[2]), **changes})
                for key, changes in self.changes.items()
            }
            index = NodeIndex.for_towers(self.fleet, "hub-0")
            request = self.last_request = self._filter.build_report(build_report(self._uptime_s, {}), towers, index)
            counts.update(request.towers.keys())
            if is_delivered:
                transport = DirectTransport(Peer("hub-0-a", Role.HUB), {"core-a": self._router})
                self._filter.handle_response(await transport.call_method("core-a", REPORT_HUB, request))
        return counts


def run_with_hub(scenario):
    async def run_scenario():
        await (hub := ReportingHub()).send_reports(2)
        await scenario(hub)

    VirtualLoop(0).run_coroutine(run_scenario())


def test_unchanged_towers_stay_connected_with_one_report_per_interval_and_watched_ones_send_all():
    async def scenario(hub):
        hub.status.watched_ids = {"tower-0-7"}
        await hub.send_reports(1)
        counts = Counter()
        for _ in range(REFRESH_INTERVAL_S // 2):
            counts += (sent := await hub.send_reports(1))
            assert len(sent) <= 11 and hub.status.count_connected_towers() == TOWER_COUNT
        assert counts == dict.fromkeys(hub.changes, 1) | {"tower-0-7": REFRESH_INTERVAL_S // 2}
        del hub.changes["tower-0-3"]
        await hub.send_reports(6)
        assert hub.changes.keys() | {"hub-0-a"} == hub.status.get_connected_nodes().keys()

    run_with_hub(scenario)


@pytest.mark.parametrize(
    "change",
    [
        {"boot_id": 1},
        {"generation": 2},
        {"generation_decisions": 1},
        {"oldest_retained_base": 1},
        {"settings_version": 2},
        {"is_parent_standby": True},
        {"is_escalating_to_standby": True},
        {"conditions": {"disk_full": "no space"}},
    ],
    ids=str,
)
def test_change_of_state_arrives_with_the_first_report_that_is_delivered(change):
    async def scenario(hub):
        hub.changes["tower-0-1"] = change
        await hub.send_reports(1, is_delivered=False)
        await hub.send_reports(1)
        newest = hub.status.get_connected_nodes()["tower-0-1"].newest
        assert {name: getattr(newest, name) for name in change} == change

    run_with_hub(scenario)


def test_change_of_all_towers_arrives_in_bounded_calls_and_watched_towers_do_not_wait(monkeypatch):
    monkeypatch.setattr(fleet_status, "MAX_CHANGED_TOWERS_PER_S", 15)

    async def scenario(hub):
        def list_changed_ids():
            return [key for key in hub.changes if hub.status.get_connected_nodes()[key].generation == 2]

        hub.status.watched_ids = {"tower-0-7"}
        await hub.send_reports(1)
        hub.changes = {key: {"generation": 2} for key in hub.changes}
        assert len(await hub.send_reports(1)) == len(list_changed_ids()) == 31
        assert "tower-0-7" in list_changed_ids()
        for _ in range(5):
            assert len(await hub.send_reports(1)) <= 31 and hub.status.count_connected_towers() == TOWER_COUNT
        assert len(list_changed_ids()) == TOWER_COUNT

    run_with_hub(scenario)


def test_towers_of_a_returning_machine_reconnect_and_those_of_another_hub_are_ignored():
    async def scenario(hub):
        await asyncio.sleep(30)
        assert hub.status.count_connected_towers() == 0
        hub.changes["tower-9-0"] = {}
        for _ in range(2):
            await hub.send_reports(1)
            assert hub.status.count_connected_towers() == TOWER_COUNT

    run_with_hub(scenario)


def test_site_visits_no_unchanged_tower_that_remains_connected():
    async def scenario(hub):
        with mock.patch.object(Contacts, "record_nodes", autospec=True, side_effect=Contacts.record_nodes) as record:
            counts = await hub.send_reports(8)
        assert hub.last_request.unchanged_ids == [] and hub.status.count_connected_towers() == TOWER_COUNT
        assert sum(len(call.args[1]) for call in record.call_args_list) == counts.total() + 8

    run_with_hub(scenario)


def test_mask_of_a_machine_with_other_settings_connects_no_wrong_tower():
    async def scenario(hub):
        del hub.changes["tower-0-5"]
        await hub.send_reports(3)
        hub.site_context.set_fleet(replace(hub.fleet, towers=hub.fleet.towers[1:]))  # Each index is lower by one.
        expected_ids = hub.changes.keys() - {"tower-0-0"} | {"hub-0-a"}
        assert hub.status.get_connected_nodes().keys() == expected_ids | {"tower-0-5"}
        await hub.send_reports(1)
        for _ in range(8):
            await hub.send_reports(1)
            assert hub.status.get_connected_nodes().keys() == expected_ids
        assert hub.last_request.unchanged_mask == b""

    run_with_hub(scenario)


def test_saturated_site_keeps_the_nodes_whose_reports_it_delays_and_asks_for_fewer_changes(monkeypatch):
    monkeypatch.setattr(fleet_status, "MAX_CHANGED_TOWERS_PER_S", 45)

    async def scenario(hub):
        hub.status.get_report_delay_s = lambda: 4.0
        await asyncio.sleep(25)
        assert hub.status.count_connected_towers() == TOWER_COUNT
        await hub.send_reports(1)
        hub.changes = {key: {"generation": 2} for key in hub.changes}
        assert len(await hub.send_reports(1)) == 10
        await asyncio.sleep(31)
        assert hub.status.count_connected_towers() == 0

    run_with_hub(scenario)


def test_restarted_site_requests_the_towers_that_it_does_not_know():
    async def scenario(hub):
        hub.restart_site()
        await hub.send_reports(2)
        assert hub.status.count_connected_towers() == TOWER_COUNT

    run_with_hub(scenario)


def test_site_of_release_0_4_3_gets_every_report():
    report_filter, towers = ReportFilter(), {"tower": build_report(1, {})}
    for _ in range(3):
        assert report_filter.build_report(build_report(1, {}), towers, NodeIndex(towers)).towers == towers
        report_filter.handle_response(ReportResponse())


def test_requests_read_the_background_pass_until_towers_disconnect():
    async def scenario(hub):
        async with run_components(hub.status):
            await hub.send_reports(REFRESH_INTERVAL_S + 1)
            with mock.patch.object(FleetSummarizer, "summarize_hub", side_effect=AssertionError):
                assert (await hub.status.get_summary()).towers.traffic.decisions_per_s == 10 * TOWER_COUNT
                assert hub.status.sum_tower_scores(1)[0].label_counts == (3 * TOWER_COUNT, 0)
            hub.changes = {"tower-0-0": {}}
            await hub.send_reports(6)
            first, second = await asyncio.gather(hub.status.get_summary(), hub.status.get_summary())
            assert first is second and first.towers.connected_count == 1
            reports = [hub.status.get_known_nodes()[key].newest for key in hub.fleet.towers_by_id]
            growth = sum(report.sum_counters(["decisions_total"]) - 20 for report in reports)
            assert hub.status.compute_hub_totals("hub-0").counters["decisions_total"] == growth

    run_with_hub(scenario)


def test_request_gets_the_old_summaries_of_hubs_after_its_time_limit(monkeypatch):
    async def scenario(hub):
        assert (await hub.status.get_summary()).towers.connected_count == TOWER_COUNT
        hub.changes = {"tower-0-0": {}}
        await hub.send_reports(6)
        monkeypatch.setattr(fleet_status, "MAX_ON_DEMAND_S", 0)
        assert (await hub.status.get_summary()).towers.connected_count == TOWER_COUNT

    run_with_hub(scenario)


@pytest.mark.parametrize(("is_leader", "is_other_site_up"), [(True, False), (True, True), (False, False)])
def test_towers_stay_with_their_machine_only_while_the_leader_has_lost_the_other_site(is_leader, is_other_site_up):
    """A tower that moves is sent in full, so an outage of one site would multiply the load of the other."""

    async def list_refusals():
        fleet, site_router, hub_router, refusals = build_fleet((TOWER_COUNT,)), Router(), Router(), []
        status = FleetStatus(create_context(fleet, "core-a"), site_router)
        status.is_leader = lambda: is_leader
        transport = DirectTransport(Peer("hub-0-a", Role.HUB), {"core-a": site_router})
        tower = DirectTransport(Peer("tower-0-0", Role.TOWER), {"hub-0-a": hub_router})
        async with run_components(HubTelemetry(create_context(fleet, "hub-0-a"), transport, hub_router)):
            for uptime_s in (1, 2):
                if is_other_site_up:
                    status.store_core_report("core-b", build_report(uptime_s, {}))
                await asyncio.sleep(5)
                call = tower.call_method("hub-0-a", REPORT_TOWER, build_report(uptime_s, {}))
                refusals += [isinstance(*await asyncio.gather(call, return_exceptions=True), RetryLaterError)]
                transport.routers.clear()
        assert refusals == [is_other_site_up or not is_leader, True]

    VirtualLoop(0).run_coroutine(list_refusals())


def test_new_settings_discard_the_summary_of_a_hub_only_if_they_change_it():
    async def scenario(hub):
        await hub.status.get_summary()
        hub.site_context.set_fleet(replace(hub.fleet, settings_version=2))
        await asyncio.sleep(2)
        with mock.patch.object(FleetSummarizer, "summarize_hub", side_effect=AssertionError):
            assert (await hub.status.get_summary()).towers.tower_count == TOWER_COUNT
        hub.site_context.set_fleet(replace(hub.fleet, towers=hub.fleet.towers[1:]))
        await asyncio.sleep(2)
        assert (await hub.status.get_summary()).towers.tower_count == TOWER_COUNT - 1

    run_with_hub(scenario)
