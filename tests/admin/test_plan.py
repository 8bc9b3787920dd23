import math
from itertools import cycle

import pytest
from msgspec.structs import replace

from cellcascade.admin.hardware import ModelProfile
from cellcascade.admin.plan import plan_fleet
from cellcascade.admin.serving_path import _compute_arrival_slack_s
from cellcascade.admin.systemd import render_units
from cellcascade.config.capacity import CapacitySettings
from cellcascade.config.links import LinkSettings
from cellcascade.errors import InputError
from cellcascade.generation.transfer_time import check_model_sizes, check_recovery_time
from cellcascade.model.serving.cost import ModelCost
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.model.spec import DecisionType, Head
from cellcascade.storage.blob_ref import BlobRef
from tests.telemetry.support import build_fleet

SMALL_MODEL = ModelProfile("cpu", "float32", ModelCost(20e-6, 1e-6), 0.3, is_measured=True)


def test_default_budgets_carry_a_hub_of_150_towers():
    plan = plan_fleet(build_fleet([150, 0]))
    assert (plan.warnings, plan.errors) == ([], [])
    assert [hub.escalations_per_s for hub in plan.hubs] == [15_000, 0]


def build_uniform_fleet(tower_count, **fields):
    fleet = build_fleet([tower_count])
    return replace(fleet, towers=tuple(replace(tower, **fields) for tower in fleet.towers))


@pytest.mark.parametrize(("tower_count", "measured_cores"), [(60, 0.92), (150, 1.45), (300, 2.11)])
def test_hub_cores_match_the_calibration_runs(tower_count, measured_cores):
    fleet = build_uniform_fleet(tower_count, peak_decisions_per_s=405)
    links = cycle([(6, 0)] * 5 + [(22, 0.005)] * 4 + [(38, 0.001)])
    towers = [
        replace(tower, round_trip_ms=link[0], loss=link[1]) for tower, link in zip(fleet.towers, links, strict=False)
    ]
    plan = plan_fleet(replace(fleet, towers=tuple(towers)), (SMALL_MODEL, SMALL_MODEL))
    assert plan.hubs[0].cpu_cores == pytest.approx(measured_cores, rel=0.2)


@pytest.mark.parametrize(
    ("cost", "rate", "rows_per_request", "round_trip_ms", "measured_cores"),
    [
        (SMALL_MODEL.cost, 100, 1, 24, 0.047),
        (SMALL_MODEL.cost, 2000, 1, 36, 0.256),
        (SMALL_MODEL.cost, 324, 4, 38, 0.045),
        (ModelCost(930e-6, 100e-6), 2000, 1, 8, 0.84),
    ],
)
def test_tower_cores_match_the_calibration_runs(cost, rate, rows_per_request, round_trip_ms, measured_cores):
    fleet = build_uniform_fleet(
        1, peak_decisions_per_s=rate, rows_per_request=rows_per_request, round_trip_ms=round_trip_ms
    )
    plan = plan_fleet(fleet, (replace(SMALL_MODEL, cost=cost), SMALL_MODEL))
    assert plan.tower_cpu_cores == pytest.approx(measured_cores, rel=0.2)


@pytest.mark.parametrize(
    "tolerance",
    [
        0.3,
        pytest.param(
            0.2,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the CPU estimate for this run is 28% off"
            ),
        ),
    ],
)
def test_tower_cores_for_requests_of_16_rows_match_the_calibration_run(tolerance):
    fleet = build_uniform_fleet(1, peak_decisions_per_s=426, rows_per_request=16, round_trip_ms=6)
    assert plan_fleet(fleet, (SMALL_MODEL, SMALL_MODEL)).tower_cpu_cores == pytest.approx(0.023, rel=tolerance)


def test_shorter_tick_of_a_lossy_link_needs_more_tower_cores():
    fleets = (build_uniform_fleet(1, round_trip_ms=30, loss=loss) for loss in (0, 0.01))
    lossless, lossy = (plan_fleet(fleet, (SMALL_MODEL, SMALL_MODEL)) for fleet in fleets)
    assert lossy.tower_cpu_cores > 1.1 * lossless.tower_cpu_cores


@pytest.mark.parametrize(("round_trip_ms", "loss", "measured_ms"), [(33, 0, 13.8), (24, 0.01, 23.6), (23, 0.005, 26.4)])
def test_slack_at_the_hub_matches_the_traced_runs(round_trip_ms, loss, measured_ms):
    (tower,) = build_uniform_fleet(1, round_trip_ms=round_trip_ms, loss=loss).towers
    assert 1000 * _compute_arrival_slack_s(tower) == pytest.approx(measured_ms, rel=0.1)


def test_longer_and_lossier_links_need_more_workers():
    profiles = SMALL_MODEL, replace(SMALL_MODEL, cost=ModelCost(2800e-6, 190e-6))
    short, long, lossy, distant = (
        plan_fleet(build_uniform_fleet(20, round_trip_ms=round_trip_ms, loss=loss), profiles)
        for round_trip_ms, loss in ((8, 0), (24, 0), (24, 0.01), (45, 0))
    )
    worker_counts = [plan.hubs[0].required_worker_count for plan in (short, long, lossy)]
    assert worker_counts == sorted(set(worker_counts))
    assert short.roles[1].total_cores == 3 * (worker_counts[0] + 1)
    assert distant.hubs[0].required_worker_count is None and "too slow for every link" in distant.warnings[-1]


def test_core_disk_includes_one_spooled_batch_per_hub():
    small, large = (plan_fleet(build_fleet([0] * hub_count)).core_disk_mb for hub_count in (1, 11))
    assert large - small == pytest.approx(10 * CapacitySettings().tower_model_mb)


@pytest.mark.parametrize(
    ("links", "raw_transfer_s"),
    [
        (LinkSettings(), 2040 * 8 / 100 + 40 * 8 / 2),
        (LinkSettings(hub_access_budget_mbps=150), 2040 * 8 / 100 + 150 * 40 * 8 / 150),
        (LinkSettings(hub_core_budget_mbps=10), 2040 * 8 / 10 + 40 * 8 / 2),
    ],
)
def test_recovery_time_follows_the_tightest_link(links, raw_transfer_s):
    assert 1.1 < plan_fleet(build_fleet([150], links=links)).hubs[0].recovery_s / raw_transfer_s < 1.5


def test_one_slow_tower_link_makes_the_fleet_exceed_the_recovery_limit():
    fleet = build_fleet([3, 3], capacity=CapacitySettings())
    fleet = replace(fleet, towers=(replace(fleet.towers[0], budget_mbps=0.3), *fleet.towers[1:]))
    assert [error.split(":")[0] for error in plan_fleet(fleet).errors] == ["hub-0"]
    check_recovery_time(fleet, fleet.capacity, fleet.hubs[1:])
    with pytest.raises(InputError, match=r"hub 'hub-0' needs .* the limit is 30"):
        check_recovery_time(fleet, fleet.capacity, fleet.hubs)


def test_model_that_cannot_be_recovered_in_time_is_rejected():
    spec = create_mlp((4, 4), (Head(DecisionType.HANDOFF, 2),), seed=0).spec
    check_model_sizes(build_fleet(), spec, spec)
    with pytest.raises(InputError, match="30000 MB hub model"):
        check_model_sizes(build_fleet(), spec, replace(spec, graph=BlobRef("0" * 64, 30 * 10**9)))


def test_warnings_name_distant_towers_and_undersized_hubs():
    fleet = build_fleet([300], capacity=CapacitySettings(feature_count=128))
    warnings = plan_fleet(
        replace(fleet, towers=(replace(fleet.towers[0], round_trip_ms=55), *fleet.towers[1:]))
    ).warnings
    assert warnings[0].startswith("tower-0-0: escalations will miss the 60 ms deadline")
    assert "towers will shed" in warnings[1] and "worker_count = 2" in warnings[2]


@pytest.mark.parametrize(
    ("hub_model_mb", "expected_device", "minimum_worker_count"), [(100, "cpu", 10), (2000, "gpu", 1)]
)
def test_dense_hub_model_determines_the_hardware(hub_model_mb, expected_device, minimum_worker_count):
    plan = plan_fleet(build_fleet([150], capacity=CapacitySettings(hub_model_mb=hub_model_mb)))
    assert plan.worker.device == expected_device and plan.hubs[0].required_worker_count >= minimum_worker_count
    assert "never measured" in str(plan.worker)


def test_a_hub_is_sized_for_the_guests_of_one_lost_hub():
    fleet = build_fleet([150, 100, 0], links=LinkSettings(hub_access_budget_mbps=100))
    profiles = SMALL_MODEL, replace(SMALL_MODEL, cost=ModelCost(2800e-6, 190e-6))
    alone, hosting = (
        plan_fleet(replace(fleet, towers=tuple(replace(tower, standby_hub=value) for tower in fleet.towers)), profiles)
        for value in (False, "hub-2")
    )
    idle, standby = alone.hubs[2], hosting.hubs[2]
    assert (idle.guest_count, idle.failover_link_ratio, idle.required_worker_count) == (0, 0, 1)
    assert (standby.guest_count, standby.failover_link_ratio) == (150, alone.hubs[0].access_link_ratio)
    assert standby.required_worker_count == math.ceil(15_000 / standby.worker_rows_per_s / 2) > 1
    assert hosting.hubs[:2] == alone.hubs[:2]
    assert any(text.startswith("hub-2: an avalanche or a failover") for text in hosting.warnings)


def test_a_warning_names_the_hub_whose_access_link_cannot_carry_its_guests():
    plan = plan_fleet(build_fleet([150, 150], links=LinkSettings(hub_access_budget_mbps=70)))
    assert plan.hubs[0].access_link_ratio < 0.8 < plan.hubs[0].failover_link_ratio
    assert any(text.startswith("hub-0: a failover needs") for text in plan.warnings)


@pytest.mark.parametrize(("cost", "measured_rows_per_s"), [((0.011, 270e-6), 1000), ((0.008, 200e-6), 2020)])
def test_rate_of_a_threaded_model_matches_virtual_time(cost, measured_rows_per_s):
    worker = ModelProfile("cpu", "int8", ModelCost(*cost), 500, is_measured=True, thread_count=7)
    plan = plan_fleet(build_uniform_fleet(12, rows_per_request=4), (SMALL_MODEL, worker))
    assert plan.hubs[0].worker_rows_per_s == pytest.approx(measured_rows_per_s, rel=0.25)


def test_cores_of_a_hub_machine_let_the_2_gb_model_run_on_cpus():
    fleet = build_fleet((12,))
    (hub,) = fleet.hubs
    machines = tuple(replace(machine, core_count=8) for machine in hub.machines)
    plan = plan_fleet(replace(fleet, hubs=(replace(hub, machines=machines),)))
    assert (plan.worker.device, plan.worker.thread_count, plan_fleet(fleet).worker.device) == ("cpu", 7, "gpu")
    assert plan.roles[1].cores == 1 + 7 * plan.hubs[0].required_worker_count
    assert any("with over 7 cores each" in warning for warning in plan.warnings)


def test_cores_of_a_core_site_equal_the_cpu_quota_of_its_unit():
    fleet = build_fleet([12])
    (site,) = (role for role in plan_fleet(fleet).roles if role.role == "core site")
    assert f"CPUQuota={100 * site.cores}%" in render_units(fleet)["cellcascade-core@.service"]
