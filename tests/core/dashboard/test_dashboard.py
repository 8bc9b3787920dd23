"""The dashboard in Chromium, and the core's metrics in Prometheus, for a fleet of 9,000 towers."""

import asyncio
import contextlib
import re
import shutil
import subprocess
from types import SimpleNamespace

import aiohttp
import pytest
from playwright.async_api import async_playwright, expect

from cellcascade.admin.monitoring import ALERT_RULES_PATH, render_prometheus_files
from cellcascade.config.fleet import Role
from cellcascade.config.telemetry import TelemetrySettings
from cellcascade.core.dashboard.fleet_status import FleetStatus
from cellcascade.core.dashboard.server import Dashboard
from cellcascade.generation.manifest import Release
from cellcascade.generation.operator_messages import CoreStatus
from cellcascade.link.rpc import Peer, Router
from cellcascade.telemetry.messages import REPORT_HUB, HubReport
from tests.telemetry.support import (
    DirectTransport,
    build_fleet,
    build_report,
    create_context,
    find_free_port,
    run_listener,
)

expect.set_options(timeout=30_000)
requires_prometheus = pytest.mark.skipif(
    not (shutil.which("prometheus") and shutil.which("promtool")), reason="Prometheus is not installed"
)


@pytest.fixture
async def site():
    """Every tower reports 100 decisions/s on generation 5. In hub-7, half of the escalations time out."""
    port, router = find_free_port(), Router()
    fleet = build_fleet([150] * 60, http_port=port, telemetry=TelemetrySettings(report_interval_s=600))
    context = create_context(fleet, "core-a")
    context.metrics.update({"store_has_quorum": 1, "canary_verdicts_total:release": 1})
    context.metrics["certificate_expiry_timestamp_seconds"] = 2e9
    overview = CoreStatus("core-a", Release(sequence=1, head=5, released=5), paused=False, queued_delta_count=0)
    dashboard = Dashboard(context, FleetStatus(context, router), lambda: overview)

    async def send_reports(hub, uptime_s, generation):
        rates = {"decisions_total": 100, "escalated_total": 5, "fallbacks_total:timeout": 5 * (hub.id == "hub-7")}
        report = build_report(uptime_s, {name: rate * uptime_s for name, rate in rates.items()}, generation=generation)
        towers = {tower.id: report for tower in fleet.towers_by_hub_id[hub.id]}
        for machine in hub.machines:
            transport = DirectTransport(Peer(machine.id, Role.HUB), {"core-a": router})
            await transport.call_method("core-a", REPORT_HUB, HubReport(report, towers))

    for hub in fleet.hubs:
        await send_reports(hub, 1, 5)
        await send_reports(hub, 2, 5)
    async with contextlib.AsyncExitStack() as stack:
        await stack.enter_async_context(run_listener(dashboard, port))
        yield SimpleNamespace(
            url=f"http://127.0.0.1:{port}", fleet=fleet, send_reports=send_reports, stop_listener=stack.aclose
        )


@pytest.mark.skipif(not shutil.which("chromium"), reason="Chromium is not installed")
async def test_dashboard_shows_and_follows_the_fleet(site):
    async with (
        async_playwright() as playwright,
        await playwright.chromium.launch(executable_path=shutil.which("chromium")) as browser,
    ):
        page, urls, errors = await browser.new_page(), [], []
        page.on("request", lambda request: urls.append(request.url))
        page.on("pageerror", lambda error: errors.append(error))
        await page.goto(site.url)
        await expect(page.locator("#tiles strong")).to_have_text(["98.36%", "900,000", "9,000 / 9,000", "100.0%"])
        await expect(page.locator("#fallbacks")).to_have_text("timeout750/s")
        await expect(page.locator(".hub:visible")).to_have_count(60)

        await page.get_by_label("Unhealthy hubs only").check()
        await page.locator(".hub:visible").click()
        await expect(page.locator("#detail-title")).to_have_text("hub-7: 3 machines, 150 towers")
        for query, selector, expected_text in [
            ("tower-42-149", ".selected", "tower-42-149"),
            ("<b>x</b>", "#detail-title", "'<b>x</b>' is neither"),
        ]:
            await page.get_by_role("button", name="Close").click()
            await page.get_by_role("searchbox").fill(query)
            await page.keyboard.press("Enter")
            await expect(page.locator(selector)).to_contain_text(expected_text)

        await site.send_reports(site.fleet.hubs[0], 3, generation=6)
        await expect(page.locator("#generations")).to_have_text("generation 6150generation 58,850")
        await site.stop_listener()
        await expect(page.locator("#notice")).to_contain_text("does not respond")
    assert not errors and all(url.startswith(site.url) for url in urls)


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
    assert results[0]["value"][1] == "9000"
