"""Selectors, states and the worst towers, in `status` and the dashboard's API."""

import time

import pytest
from msgspec.structs import replace

from cellcascade.cli.status import _format_nodes, _format_status
from cellcascade.config.fleet import Role
from cellcascade.core.fleet_status import FleetStatus
from cellcascade.errors import InputError
from cellcascade.generation.history import (
    RefusedImport,
    ReleaseRecord,
    RolloutProgress,
    ShadowResult,
    ShadowTypeResult,
    WaveProgress,
)
from cellcascade.generation.manifest import Release
from cellcascade.generation.operator_messages import CoreStatus
from cellcascade.link.rpc import Peer, Router
from cellcascade.model.spec import DecisionType
from cellcascade.model.training.scores import HeadScore
from cellcascade.telemetry import summarizer
from cellcascade.telemetry.messages import REPORT_HUB, HubReport
from cellcascade.telemetry.problems import NOTICE_DURATION_S, list_notices
from tests.telemetry.support import DirectTransport, build_fleet, build_report, create_context

TOWERS = {
    "tower-0-0": (5, {"escalated_total": 100, "fallbacks_total:timeout": 10}),
    "tower-0-1": (6, {"escalated_total": 5}),
    "tower-0-2": (4, {"fallbacks_total:timeout": 1}),
    "tower-1-0": (5, {"client_errors_total:non_finite": 3}),
    "tower-1-1": (0, {}),
}
"""The generation and the rates of each connected tower. Those with an even index are in the west."""
CORE = CoreStatus("core-a", Release(sequence=1, head=6, released=5), False, 0)


@pytest.fixture
async def status():
    fleet, router = build_fleet((3, 3)), Router()
    towers = [replace(item, labels={"region": ("West", "East")[int(item.id[-1]) % 2]}) for item in fleet.towers]
    status = FleetStatus(create_context(replace(fleet, towers=tuple(towers)), "core-a"), router)
    status.list_served_generations = lambda: [5, 6]
    status.hub_scores, status.hub_scores_generation = {"tower-0-0": build_scores(9)}, 3
    for uptime_s in (1, 2):
        reports = {
            key: build_report(
                uptime_s,
                {name: rate * uptime_s for name, rate in (rates | {"decisions_total": 1000}).items()},
                generation=generation,
                scores=build_scores(generation) if generation else (),
            )
            for key, (generation, rates) in TOWERS.items()
        }
        for machine_id in fleet.machines_by_id:
            transport = DirectTransport(Peer(machine_id, Role.HUB), {"core-a": router})
            await transport.call_method(
                "core-a", REPORT_HUB, HubReport(build_report(uptime_s, {}, generation=5), reports)
            )
    return status


def build_scores(loss_sum):
    return (HeadScore(DecisionType.HANDOFF, loss_sum, (5, 5), (5, 4)),)


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        (" REGION = west", "0-0 0-2 1-0 1-2"),
        ("region=west,hub!=hub-0", "1-0 1-2"),
        ("region=east,id=tower-0-0", ""),
        ("healthy", "1-0"),
        ("canary", "0-1"),
        ("outdated", "0-2"),
        ("not_ready", "1-1"),
        ("Degraded", "0-0 0-2"),
        ("disconnected", "1-2"),
        ("generation:5", "0-0 1-0"),
        ("generation:9", ""),
        ("worst", "0-0 1-0 0-2"),
    ],
)
async def test_query_finds_the_towers_with_a_label_or_a_state(status, query, expected):
    nodes = await status.list_towers(query)
    assert [tower.id.removeprefix("tower-") for tower in nodes.towers] == expected.split()
    assert ("No node matches." in _format_nodes(nodes)) == (not expected)


@pytest.mark.parametrize(("query", "message"), [("region=wset", "the values are east, west"), ("sick", "degraded")])
async def test_misspelled_query_names_the_choices(status, query, message):
    with pytest.raises(InputError, match=message):
        await status.list_towers(query)


async def test_selector_sums_all_its_towers_and_names_the_generation_of_each_loss(status, monkeypatch):
    monkeypatch.setattr(summarizer, "MAX_MATCHED_TOWERS", 1)
    monkeypatch.setattr(summarizer, "_STEP_TOWER_COUNT", 3)

    nodes = await status.list_towers("region=west")

    text = " ".join(_format_nodes(nodes).split())
    for expected in (
        "region=West 3 more towers match.",
        "Towers 3 of 4 connected; 2 on 5, 1 on 4 Decisions 3,000/s",
        "On time 90.09%",
        "HUB LOSS OF 3",
        "Tower model, generation 4 log loss 0.400",
        "Tower model, generation 5 log loss 0.500, accuracy 90.0% on 20 outcomes",
        "Hub model, generation 3 log loss 0.900",
    ):
        assert expected in text


async def test_large_search_is_repeated_only_within_its_share_of_the_time(status, monkeypatch):
    monkeypatch.setattr(summarizer, "MAX_MATCHED_TOWERS", 3)
    monkeypatch.setattr("cellcascade.core.fleet_status.MAX_SEARCH_TIME_SHARE", 1e-9)
    large, small = [await status.list_towers(query) for query in ("region=west", "region=east")]
    assert await status.list_towers("region=west") is large
    assert await status.list_towers("region=east") is not small

    status._context.fleet = replace(status._context.fleet, towers=status._context.fleet.towers[1:])
    assert (await status.list_towers("region=west")).group.tower_count == 3
    assert [tower.id for tower in (await status.list_towers("degraded")).towers] == ["tower-0-2"]


async def test_worst_towers_are_ranked_by_their_failures_across_hubs(status):
    summary = await status.get_summary()
    worst = [(tower.id, tower.failures_per_s, tower.on_time_share) for tower in summary.worst_towers]
    assert worst == [("tower-0-0", 10, 100 / 110), ("tower-1-0", 3, None), ("tower-0-2", 1, 0)]
    assert "tower-0-0 (10.0 failures/s), tower-1-0" in _format_status(CORE, summary)


async def test_status_shows_the_waves_and_the_shadow_result(status):
    waves = WaveProgress("", 2, True), WaveProgress("region=west", 3, False)
    shadow = ShadowResult("region=east", 2, 1, (ShadowTypeResult("handoff", 100, 0.02, 50, 0.1, -0.01, (-0.03, 0.01)),))
    for rollout, expected in [
        (
            RolloutProgress(6, "checking", True, waves),
            "generation 6, checking Wave 1 canaries: 2 towers, passed Wave 2 region=west: 3 towers, in trial",
        ),
        (
            RolloutProgress(6, "shadow", False, (), shadow),
            "region=east: 1 of 2 towers report Shadow, handoff 2.0% of 100 actions change",
        ),
    ]:
        assert expected in " ".join(_format_status(replace(CORE, rollout=rollout), await status.get_summary()).split())


def test_recent_rollbacks_of_operators_and_refused_imports_are_announced():
    now_s = time.time()
    history = [
        ReleaseRecord(generation=number, timestamp_seconds=now_s - age_s, kind="rollback", cause=cause, restores=1)
        for number, age_s, cause in [
            (6, 0, "generation 5 was withheld"),
            (4, 20, "rollback by ana"),
            (2, NOTICE_DURATION_S + 1, "rollback by ana"),
        ]
    ]
    core = replace(
        CORE, history=history, refused_imports=(RefusedImport(now_s - 10, "ben", "", "f" * 64, "it is bad"),)
    )

    assert [notice.text for notice in list_notices(core)] == [
        "The core refused the import ffffffffffff by ben: it is bad",
        "A rollback by ana restored generation 1, as generation 4.",
    ]
