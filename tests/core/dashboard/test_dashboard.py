"""The dashboard in Chromium, and the core's metrics in Prometheus, for a fleet of 9,000 towers."""

import asyncio
import contextlib
import re
import shutil
import subprocess
import time
from types import SimpleNamespace

import aiohttp
import msgspec
import pytest
from msgspec.structs import replace
from playwright.async_api import async_playwright, expect

from cellcascade.admin.monitoring import ALERT_RULES_PATH, render_prometheus_files
from cellcascade.config.fleet import Role
from cellcascade.config.telemetry import TelemetrySettings
from cellcascade.core.dashboard import server
from cellcascade.core.dashboard.server import Dashboard
from cellcascade.core.fleet_status import FleetStatus
from cellcascade.generation.comparison import Comparison, Estimate, Figure, TypeComparison
from cellcascade.generation.history import RefusedImport, ReleaseRecord, RolloutProgress, TrialProgress, WaveProgress
from cellcascade.generation.manifest import Release
from cellcascade.generation.operator_messages import CoreStatus
from cellcascade.link.rpc import Peer, Router
from cellcascade.model.spec import DecisionType
from cellcascade.model.training.action_costs import CostComparison
from cellcascade.model.training.scores import CostSums, HeadScore
from cellcascade.telemetry.escalations import EscalationAccount
from cellcascade.telemetry.messages import REPORT_HUB, HubReport
from tests.core.dashboard.browser import open_page, requires_chromium, save_screenshot, search_nodes
from tests.telemetry.support import (
    DirectTransport,
    build_fleet,
    build_report,
    create_context,
    find_free_port,
    run_components,
    run_listener,
)
from tests.waiting import wait_until

requires_prometheus = pytest.mark.skipif(
    not (shutil.which("prometheus") and shutil.which("promtool")), reason="Prometheus is not installed"
)
SCORES = (HeadScore(DecisionType.HANDOFF, 25.0, (90, 10), (85, 5), CostSums(0, 100, 10, 10)),)
HISTORY = [
    ReleaseRecord(generation=5, timestamp_seconds=3, kind="rollback", cause="automatic", restores=3),
    ReleaseRecord(generation=4, timestamp_seconds=2, kind="import", cause="publish", verdict="rejected", reason="<i>"),
    ReleaseRecord(
        generation=3,
        timestamp_seconds=1,
        kind="learned",
        cause="",
        verdict="healthy",
        tower_scores=SCORES,
        tower_only_scores=SCORES,
        escalation_costs=(CostComparison(DecisionType.HANDOFF, False, 100, 8, 10, 1),),
        cascade_scores=(msgspec.structs.replace(SCORES[0], loss_sum=20.0),),
    ),
]


@pytest.fixture
async def site():
    """Every tower reports 100 decisions/s on generation 5. In hub-7, half of the escalations time out.

    hub-59 has never reported.
    """
    port, router = find_free_port(), Router()
    fleet = build_fleet([150] * 60, http_port=port, telemetry=TelemetrySettings(report_interval_s=600))
    towers = (
        replace(tower, labels={"region": "<b>west" if index < 3000 else "east", "site": tower.id})
        for index, tower in enumerate(fleet.towers)
    )
    context = create_context(fleet := replace(fleet, towers=tuple(towers)), "core-a")
    context.metrics.update({"store_has_quorum": 1, "canary_verdicts_total:release": 1})
    context.metrics["certificate_expiry_timestamp_seconds"] = 2e9
    overview = CoreStatus(
        "core-a",
        Release(sequence=1, head=5, released=5),
        False,
        0,
        None,
        HISTORY,
        TrialProgress(5, "fleet", 1, 9, 4, 0, "evidence"),
    )
    context.conditions["disk_full"], overviews = "no space", [overview]
    dashboard = Dashboard(context, fleet_status := FleetStatus(context, router), lambda: overviews[-1])

    async def send_reports(hub, uptime_s, generation):
        rates = {"decisions_total": 100, "escalated_total": 5, "fallbacks_total:timeout": 5 * (hub.id == "hub-7")}
        rates["escalation_misses_total:link_loss"], account = rates["fallbacks_total:timeout"], EscalationAccount()
        account.record_times(0.001, 0.002, 0.026, 0.004, 5000 * uptime_s)
        report = build_report(
            uptime_s,
            {name: rate * uptime_s for name, rate in rates.items()},
            generation=generation,
            scores=SCORES,
            cost_comparisons=(CostComparison(DecisionType.HANDOFF, False, 100, 10, 10, 0),),
            software_version="1.0",
            histograms=account.encode_histograms(),
            worker_utilization_percents=(60, None),
            is_standby_usable=True,
        )
        towers = {tower.id: report for tower in fleet.towers_by_hub_id[hub.id]}
        if hub.id == "hub-7":
            towers["tower-7-3"] = msgspec.structs.replace(report, conditions={"disk_full": "<b>no space</b>"})
            towers["tower-7-4"] = msgspec.structs.replace(report, is_escalating_to_standby=True)
            towers["tower-7-5"] = msgspec.structs.replace(report, is_standby_usable=False, standby_round_trip_ms=71)
            drift = {"conditions": {"input_drift": "<u>RSRP #1 is stuck"}, "drifted_inputs": ("<u>RSRP #1",)}
            towers |= dict.fromkeys(("tower-7-6", "tower-7-7"), msgspec.structs.replace(report, **drift))
        for machine in hub.machines:
            transport = DirectTransport(Peer(machine.id, Role.HUB), {"core-a": router})
            await transport.call_method("core-a", REPORT_HUB, HubReport(report, towers))

    for hub in fleet.hubs[:-1]:
        await send_reports(hub, 1, 5)
        await send_reports(hub, 2, 5)
    async with contextlib.AsyncExitStack() as stack:
        await stack.enter_async_context(run_components(fleet_status))
        await stack.enter_async_context(run_listener(dashboard, port))
        yield SimpleNamespace(
            url=f"http://127.0.0.1:{port}",
            fleet=fleet,
            send_reports=send_reports,
            stop_listener=stack.aclose,
            overviews=overviews,
            status=fleet_status,
        )


@requires_chromium
async def test_dashboard_shows_and_follows_the_fleet(site):
    async with (
        async_playwright() as playwright,
        await playwright.chromium.launch(executable_path=shutil.which("chromium")) as browser,
    ):
        page, urls, errors = await browser.new_page(), [], []
        page.on("request", lambda request: urls.append(request.url))
        page.on("pageerror", lambda error: errors.append(error))
        await page.goto(site.url)
        tiles, title = page.locator("#tiles strong"), page.locator("#detail-title")
        await expect(tiles).to_have_text(["Unknown", "Unknown", "8,850 / 9,000", "Generation 4 rejected"])
        await expect(page.locator("#tiles")).to_contain_text("885,000 on connected towers")
        await expect(page.locator("#problems li").first).to_contain_text("Hub outage: hub-59")
        await expect(page.locator("#problems")).to_contain_text("disk_full on tower-7-3: <b>no space</b>")
        await expect(page.locator("#history tbody tr")).to_contain_text(
            ["4 of 9 nodes passed", "rejected<i>", "0.250 → 0.200"]
        )
        await expect(page.locator("#fallbacks")).to_have_text("timeout750/sUnknown for hubs in an outage")
        await expect(page.locator("#errors")).to_have_text("Unknown")
        await expect(page.locator(".hub:visible")).to_have_count(60)

        await expect(page.locator("#standbys")).to_have_text("active1ready8,848unusable1")
        await expect(page.locator(".hub").nth(7)).to_contain_text("1 on standby")
        await page.locator("#standbys").get_by_role("link", name="unusable").click()
        await expect(title).to_have_text("tower-7-5")
        await expect(page.locator("#facts")).to_contain_text("StandbyunusableStandby round trip71 ms")
        await page.get_by_role("button", name="Close").click()

        await page.get_by_label("Unhealthy hubs only").check()
        await expect(page.locator(".hub:visible b")).to_have_text(["hub-7", "hub-59"])
        await page.locator(".hub:visible").last.click()
        await expect(title).to_have_text("hub-59: 3 machines, 150 towers")
        for expected_id in ("tower-59-149", "tower-59-0"):
            await page.locator("#towers").get_by_role("button", name="Node").click()
            await expect(page.locator("#towers tbody tr").first).to_contain_text(f"{expected_id}disconnectedunknown")
        for query, selector, expected_text in [
            ("WER-42-14", "#detail-title", "11 nodes match"),
            ("Hub-3-B", "#detail-title", "hub-3-b"),
            ("<b>x</b>", "#detail-title", "matches '<b>x</b>'"),
            ("tower-7-9", "#facts", re.compile("Statedegraded.*On time50.0%Fallbackstimeout 5/s")),
        ]:
            await page.get_by_role("button", name="Close").click()
            await page.get_by_role("searchbox").fill(query)
            await page.keyboard.press("Enter")
            await expect(page.locator(selector)).to_contain_text(expected_text)
        await page.get_by_role("button", name="Close").click()
        await page.go_back()
        await expect(title).to_be_visible()
        await expect(title).to_have_text("tower-7-9")

        for uptime_s in (1, 2):
            await site.send_reports(site.fleet.hubs[-1], uptime_s, generation=6)
        await expect(page.locator("#generations")).to_have_text("generation 6150generation 58,850")
        await expect(tiles.first).to_have_text("98.36%")
        await expect(page.locator("#misses")).to_have_text("link_loss750/s")
        await expect(page.locator("#errors")).to_have_text("None")
        await expect(page.locator("#stages")).to_contain_text("link26.0 ms (p99 ≤ 30)")
        await expect(page.locator("#budgets")).to_contain_text("worker (hub-0)60%")
        await site.stop_listener()
        await expect(page.locator("dialog .stale-warning")).to_contain_text(re.compile(r"not respond.* \d+ s old"))
    assert not errors and all(url.startswith(site.url) for url in urls)


@requires_chromium
async def test_dashboard_names_a_drifted_input_and_its_towers(site):
    async with open_page(site.url) as page:
        await expect(page.locator("#problems")).to_contain_text("input_drift on tower-7-6, tower-7-7: <u>RSRP #1")
        await page.locator("#drift").get_by_text("<u>RSRP #1").click()
        await expect(page.locator("#conditions tbody tr")).to_contain_text(["tower-7-6", "tower-7-7"])


@requires_chromium
async def test_dashboard_finds_towers_by_label_state_and_failures(site):
    site.status.hub_scores, site.status.hub_scores_generation = {"tower-0-0": SCORES}, 3
    async with open_page(site.url) as page:
        await expect(page.locator("#labels")).to_have_text("region=<b>west3,000region=east6,000")
        await expect(page.locator("#labels .degraded")).to_have_attribute("title", "150 degraded")
        await expect(page.locator("#worst a")).to_have_count(10)
        await expect(page.locator("#worst")).to_contain_text(re.compile(r"^tower-7-\d+5/s · 50.0% on time"))
        await page.get_by_role("link", name="region=<b>west").click()
        await expect(page.locator("#detail-title")).to_contain_text("3,000 nodes match “region=<b>west” (2,500 are not")
        await expect(page.locator("#facts")).to_contain_text("Generations3,000 on 5Decisions/s300,000On time95.23%")
        await expect(page.locator("#facts dt")).to_contain_text(["model of generation 5", "model of generation 3"])
        await expect(page.locator("#towers tbody tr").first).to_contain_text(
            "0.250 of generation 50.250 of generation 3"
        )
        await search_nodes(page, "disconnected")
        await expect(page.locator("#detail-title")).to_have_text("153 nodes match “disconnected”")


@requires_chromium
async def test_dashboard_shows_the_generation_in_service_comparisons_and_recent_commands(site):
    now_s, figure = time.time(), Figure("cost", Estimate(0.2, 0.01), Estimate(0.1, 0.01), Estimate(-0.1, 0.01))
    history = [
        replace(
            HISTORY[2],
            generation=number,
            comparison=Comparison(number - 1, (TypeComparison("handoff", 9, 0.1, True, (figure,)),)),
        )
        for number in range(15, 0, -1)
    ]
    served = (replace(SCORES[0], correct_counts=(48, 5)),)
    rollback = replace(
        HISTORY[0], generation=16, timestamp_seconds=now_s - 9, cause="rollback by ana", tower_scores=served
    )
    site.overviews.append(
        replace(
            site.overviews[0],
            release=Release(sequence=1, head=17, released=16),
            history=[rollback, *history],
            refused_imports=(RefusedImport(now_s, "ben", "<u>v2", "", "its actions cost more"),),
            rollout=RolloutProgress(17, "held", True, (WaveProgress("", 90, True), WaveProgress("a=<i>", 10, True))),
        )
    )
    async with open_page(site.url) as page:
        await expect(page.locator("#served-quality")).to_contain_text("Generation 16, in service: accuracy 53.0%")
        await expect(page.locator("#served-quality")).to_contain_text("15: handoff 0.0200 ± 0.0100 per row (20.0%)")
        await expect(page.locator("#quality .y-axis").last).to_have_text("90.0%53.0%")
        await expect(page.locator("#quality .x-axis").last).to_have_text("generation 1generation 16")
        await expect(page.locator("#notices li")).to_contain_text(
            ["refused the import <u>v2 by ben: its actions cost more", "rollback by ana restored generation 3"]
        )
        await expect(page.locator("#waves li")).to_contain_text(
            ["canaries90 towers · passed", "a=<i>10 towers", "all other towers8,900 towers · waiting for promote"]
        )
        rows = page.locator("#history tbody tr")
        await expect(rows.first).to_contain_text("publish of <u>v2 by benrefusedits actions cost more")
        await expect(rows.nth(2)).to_contain_text(
            "handoff against 14: \u22120.1000 (\u22120.1196 to \u22120.0804) better"
        )
        await page.evaluate("scrollTo(0, document.getElementById('releases').offsetTop)")
        await expect(rows.nth(11)).to_be_in_viewport(ratio=1)
        await save_screenshot(page, "large-fleet")


@requires_chromium
async def test_dashboard_shows_unknown_values_without_reports_and_without_a_quorum():
    port, overviews = find_free_port(), [CoreStatus(None, None, False, 0, "the site has just started")]
    context = create_context(build_fleet(http_port=port), "core-a")
    async with (
        run_listener(Dashboard(context, FleetStatus(context, Router()), lambda: overviews[-1]), port),
        async_playwright() as playwright,
        await playwright.chromium.launch(executable_path=shutil.which("chromium")) as browser,
    ):
        page = await browser.new_page()
        await page.goto(f"http://127.0.0.1:{port}")
        await expect(page.locator("#tiles strong")).to_have_text(["Unknown", "Unknown", "0 / 3", "Unknown"])
        await expect(page.locator("#problems li").first).to_contain_text("quorum")
        for name in ("fallbacks", "misses", "stages", "errors", "budgets", "links", "history-state"):
            await expect(page.locator(f"#{name}")).to_contain_text("Unknown")
        history = [msgspec.structs.replace(HISTORY[0], generation=number, verdict="healthy") for number in (8, 7)]
        history.append(msgspec.structs.replace(HISTORY[1], generation=6, verdict="unhealthy"))
        for number, expected_text in ((6, "Generation 6 unhealthy"), (8, "Unknown")):
            release = Release(sequence=number, head=number, released=number)
            overviews.append(CoreStatus("core-a", release, False, 0, None, history[8 - number :]))
            await page.reload()
            await expect(page.locator("#tiles strong").last).to_have_text(expected_text)
        withheld = replace(HISTORY[2], generation=6, verdict="withheld")
        overviews.append(
            CoreStatus("core-a", Release(sequence=9, head=6, released=5), False, 0, None, [withheld, *HISTORY])
        )
        await page.reload()
        await expect(page.locator("#tiles strong").last).to_have_text("Generation 4 rejected")


def test_trend_omits_the_partial_sums_at_both_ends_of_an_outage():
    points = [server.TrendPoint(0, None, count, count, None) for count in (9, 4, None, 2, 9)]
    assert [point.decisions_per_s for point in server._widen_gaps(points)] == [9, None, None, None, 9]


async def test_site_keeps_the_trend_without_a_viewer(monkeypatch):
    monkeypatch.setattr(server, "TREND_INTERVAL_S", 0.01)
    port, calls = find_free_port(), []
    context = create_context(build_fleet(http_port=port), "core-a")
    async with run_listener(Dashboard(context, FleetStatus(context, Router()), lambda: calls.append(1)), port):
        await wait_until(lambda: len(calls) >= 3)
        async with aiohttp.request("GET", f"http://127.0.0.1:{port}/api/v1/status") as response:
            trend = (await response.json())["trend"]
    assert len(trend) > 3 and {point["decisions_per_s"] for point in trend} == {None}


@requires_prometheus
async def test_metrics_pass_promtool_and_include_every_series_of_the_alert_rules(site):
    async with aiohttp.request("GET", f"{site.url}/metrics") as response:
        text = await response.text()
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    pattern = r"cellcascade_core_\w+"
    assert set(re.findall(pattern, ALERT_RULES_PATH.read_text())) <= set(re.findall(pattern, text))


@requires_prometheus
async def test_prometheus_scrapes_the_core_with_the_generated_configuration(site, tmp_path):
    for name, text in render_prometheus_files(site.fleet).items():
        (tmp_path / name).write_text(text.replace("scrape_interval: 15s", "scrape_interval: 2s"))
    address = f"127.0.0.1:{find_free_port()}"
    query_url = f"http://{address}/api/v1/query?query=sum(cellcascade_core_fleet_connected_towers)"
    results = []
    with subprocess.Popen(
        ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", f"--web.listen-address={address}"],
        cwd=tmp_path,
    ) as process:
        try:
            async with asyncio.timeout(60):
                while not results:
                    await asyncio.sleep(0.2)
                    with contextlib.suppress(aiohttp.ClientError):
                        async with aiohttp.request("GET", query_url, raise_for_status=True) as response:
                            results = (await response.json())["data"]["result"]
        finally:
            process.kill()
    assert results[0]["value"][1] == "8850"
