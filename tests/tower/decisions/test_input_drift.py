"""Input drift, from the towers' requests to the core's status, with the production components in virtual time."""

import asyncio
import contextlib
import functools
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from cellcascade.config.fleet import Role
from cellcascade.config.learning import LearningSettings
from cellcascade.core.fleet_status import FleetStatus
from cellcascade.lab.bench.quality.fleet import LearningFleet
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.link.rpc import Peer, RejectedError, Router
from cellcascade.model import input_profile as profiles
from cellcascade.model.publication import calibrate_pair
from cellcascade.model.schema import InputSpec, Schema
from cellcascade.model.spec import DecisionType, Gate, LabelledRows
from cellcascade.telemetry.peer_inputs import EXCHANGE_INPUTS, PeerInputService, TowerInputs
from cellcascade.telemetry.problems import list_problems
from cellcascade.telemetry.reporting import HubTelemetry, TowerTelemetry
from cellcascade.tower.decisions.drift_detector import ACCEPTANCE_TIME_S, HOLD_PROFILE_COUNT, DriftDetector
from cellcascade.tower.decisions.input_monitor import InputMonitor
from cellcascade.tower.decisions.recent_rows import RecentRows
from tests.model.synthetic import draw_rows, get_trained_pair
from tests.telemetry.support import DirectTransport, build_fleet, create_context, run_components

NAMES = ("rsrp", "snr", "bit_rate", "is_5g", "reserved", "neighbour_rsrq")
SCHEMA = Schema((InputSpec("features", "float32", (len(NAMES),), value_names=NAMES),), ())
REPORT_INTERVAL_S = 2
FAULTY_IDS = ["tower-0-0", "tower-0-1", "tower-0-2"]


def draw_features(random, row_count=256):
    """The columns are normal, rounded, heavy-tailed, a flag, constant, and with a sentinel value."""
    normal = random.standard_normal((4, row_count))
    with_sentinels = np.where(random.random(row_count) < 0.03, 2**29, -15 + 3 * normal[3])
    columns = -92 + 10 * normal[0], np.rint(4 * normal[1]), np.exp(2 * normal[2]), random.random(row_count) < 0.5
    return np.column_stack([*columns, np.full(row_count, 7), with_sentinels]).astype(np.float32)


def build_model(schema=SCHEMA, is_calibrated=True, transform=lambda features: features):
    features = transform(draw_features(np.random.default_rng(0), 2000))
    rows = LabelledRows(np.zeros(len(features), np.uint8), features, np.zeros(len(features), np.uint8))
    gates = [Gate(DecisionType.HANDOFF, 0, 1, 1)]
    return SimpleNamespace(
        schema=schema, gates=profiles.add_calibration_profiles(gates, schema, rows) if is_calibrated else gates
    )


def add_offset(column, offset):
    return lambda features: features + np.float32(offset) * (np.arange(features.shape[1]) == column)


def set_value(column, value):
    return lambda features: np.where(np.arange(features.shape[1]) == column, np.float32(value), features)


class MonitoredTower:
    def __init__(self, fleet, tower_id, routers, model):
        self.context, self.model, self.transform = create_context(fleet, tower_id), model, lambda features: features
        self.rows, self.random = RecentRows(), np.random.default_rng(list(tower_id.encode()))
        self.transport = DirectTransport(Peer(tower_id, Role.TOWER), routers)
        self.monitor = InputMonitor(self.context, self.transport, self.rows, lambda: self.model)
        self.telemetry = TowerTelemetry(self.context, self.transport)
        self.telemetry.get_drifted_inputs = lambda: self.monitor.drifted_inputs

    def activate_model(self, model):
        self.model = model
        self.rows.take_rows()

    async def run(self):
        async with run_components(self.monitor, self.telemetry):
            while True:
                self.rows.add_batch(bytes(64), self.transform(draw_features(self.random, 64)).tobytes(), bytes(64))
                await asyncio.sleep(0.25)


class MonitoredFleet:
    def __init__(self, tower_count, model, has_peer_service=True):
        fleet, self.routers = build_fleet([tower_count, 0]), {"core-a": Router(), "core-b": Router()}
        self.status, _ = (FleetStatus(create_context(fleet, key), router) for key, router in self.routers.items())
        self.hubs = []
        for machine_id in fleet.machines_by_id:
            context, router = create_context(fleet, machine_id), self.routers.setdefault(machine_id, Router())
            self.hubs.append(HubTelemetry(context, DirectTransport(Peer(machine_id, Role.HUB), self.routers), router))
            if has_peer_service:
                PeerInputService(context, router)
        self.towers = {key: MonitoredTower(fleet, key, self.routers, model) for key in fleet.towers_by_id}

    def set_transform(self, tower_ids, transform):
        for tower_id in tower_ids:
            self.towers[tower_id].transform = transform

    def list_reported_inputs(self):
        """Return, by tower, what its last report named."""
        reports = {key: tower.telemetry._last_report for key, tower in self.towers.items()}
        return {key: report.drifted_inputs for key, report in reports.items() if report.drifted_inputs}

    def get_problem(self):
        problems = list_problems(None, self.status.create_summarizer().summarize_fleet())
        return next((problem.text for problem in problems if problem.query == "input_drift"), "")


@contextlib.asynccontextmanager
async def run_fleet(tower_count=8, model=None, **options):
    fleet = MonitoredFleet(tower_count, model or build_model(), **options)
    async with run_components(*fleet.hubs, *fleet.towers.values()):
        yield fleet


def run_in_virtual_time(test):
    @functools.wraps(test)
    def run_test(**arguments):
        VirtualLoop(0).run_coroutine(test(**arguments))

    return run_test


@pytest.mark.parametrize("is_calibrated", [True, False])
@pytest.mark.parametrize("tower_count", [3, 8])
@run_in_virtual_time
async def test_shift_of_two_deviations_is_in_the_second_report_and_ends_with_its_cause(tower_count, is_calibrated):
    async with run_fleet(tower_count, build_model(is_calibrated=is_calibrated)) as fleet:
        for _ in range(30):
            await asyncio.sleep(REPORT_INTERVAL_S)
            assert not fleet.list_reported_inputs()

        fleet.set_transform(FAULTY_IDS, add_offset(0, 20))
        await asyncio.sleep(2 * REPORT_INTERVAL_S)
        assert fleet.list_reported_inputs() == dict.fromkeys(FAULTY_IDS, ("rsrp",))
        await asyncio.sleep(300)
        assert fleet.get_problem().startswith(f"input_drift on {', '.join(FAULTY_IDS)}: rsrp has median -7")

        fleet.set_transform(FAULTY_IDS, add_offset(0, 0))
        await asyncio.sleep(5 * REPORT_INTERVAL_S)
        assert not fleet.get_problem()


@pytest.mark.parametrize(
    ("tower_count", "is_calibrated", "expected"),
    [(3, True, "in the calibration rows"), (5, True, "in the calibration rows"), (8, False, "on its peers")],
)
@run_in_virtual_time
async def test_shift_since_the_start_names_only_the_faulty_towers(tower_count, is_calibrated, expected):
    async with run_fleet(tower_count, build_model(is_calibrated=is_calibrated)) as fleet:
        fleet.set_transform(FAULTY_IDS, add_offset(1, -8))
        del fleet.routers["hub-0-a"]
        await asyncio.sleep(20)
        assert fleet.list_reported_inputs() == dict.fromkeys(FAULTY_IDS, ("snr",)) and expected in fleet.get_problem()


@pytest.mark.parametrize(
    ("transform", "expected"),
    [
        (set_value(0, -92), "rsrp is stuck at -92"),
        (set_value(0, np.nan), "rsrp has median 1e+09"),
        (set_value(4, 7.5), "reserved has median 7.5, against 7 in the calibration rows"),
        (add_offset(2, 100), "bit_rate has median 10"),
        (add_offset(5, 9), "neighbour_rsrq has median -"),
        (lambda features: features * np.float32([1, 1000, 1, 1, 1, 1]), "snr has median"),
        (set_value(4, np.nextafter(np.float32(7), np.float32(8))), None),
        (set_value(3, 0), None),
    ],
)
@run_in_virtual_time
async def test_irregular_columns(transform, expected):
    async with run_fleet() as fleet:
        await asyncio.sleep(10)
        fleet.set_transform(FAULTY_IDS[:1], transform)
        await asyncio.sleep(10)
        assert f"input_drift on tower-0-0: {expected}" in fleet.get_problem() if expected else not fleet.get_problem()


@run_in_virtual_time
async def test_cells_that_differ_by_nature_raise_no_alarm_and_hide_no_change():
    def narrow_to_cell(level):
        return lambda features: np.column_stack([np.float32(level) + 0.4 * (features[:, 0] + 92), features[:, 1:]])

    async with run_fleet() as fleet:
        for tower, level in zip(fleet.towers.values(), np.linspace(-108, -76, 8), strict=True):
            tower.transform = narrow_to_cell(level)
        await asyncio.sleep(60)
        assert not fleet.list_reported_inputs()

        fleet.set_transform(FAULTY_IDS[:1], narrow_to_cell(-88))
        await asyncio.sleep(10)
        assert fleet.list_reported_inputs() == {"tower-0-0": ("rsrp",)} and "before" in fleet.get_problem()


@pytest.mark.parametrize(("offset", "expected"), [(20, {}), (90, {"tower-0-0": ("rsrp",)})])
@run_in_virtual_time
async def test_rows_of_one_handset_count_only_outside_the_range_of_the_calibration_rows(offset, expected):
    async with run_fleet() as fleet:
        await asyncio.sleep(20)
        fleet.set_transform(FAULTY_IDS[:1], lambda features: add_offset(0, offset)(features[::4].repeat(4, axis=0)))
        await asyncio.sleep(20)
        assert fleet.list_reported_inputs() == expected


@pytest.mark.parametrize("is_calibrated", [True, False])
@run_in_virtual_time
async def test_import_that_moves_inputs_is_compared_with_nothing_older(is_calibrated):
    def reverse_columns(features):
        return np.ascontiguousarray(features[:, ::-1])

    schema = Schema((msgspec.structs.replace(SCHEMA.inputs[0], value_names=NAMES[::-1]),), ())
    async with run_fleet(12) as fleet:
        await asyncio.sleep(20)
        for tower_id in list(fleet.towers)[:5]:
            fleet.towers[tower_id].activate_model(build_model(schema, is_calibrated, reverse_columns))
            fleet.set_transform([tower_id], reverse_columns)
        fleet.set_transform(FAULTY_IDS[:1], add_offset(0, 0))  # Its client still sends flat rows in the old order.
        await asyncio.sleep(20)
        assert list(fleet.list_reported_inputs()) == FAULTY_IDS[:1]


@run_in_virtual_time
async def test_new_calibration_rows_accept_a_change_and_equal_ones_do_not():
    async with run_fleet() as fleet:
        await asyncio.sleep(20)
        fleet.set_transform(fleet.towers, add_offset(0, 20))
        for transform, expected_count in ((add_offset(0, 1), 8), (add_offset(0, 20), 0)):
            await asyncio.sleep(10)
            for tower in fleet.towers.values():
                tower.activate_model(build_model(transform=transform))
            await asyncio.sleep(10)
            assert len(fleet.list_reported_inputs()) == expected_count


@pytest.mark.parametrize("case", ["standby", "hub_without_the_method"])
@run_in_virtual_time
async def test_tower_without_an_exchange_still_finds_a_shift(case):
    async with run_fleet(model=build_model(is_calibrated=False), has_peer_service=case == "standby") as fleet:
        for tower in fleet.towers.values():
            tower.context.is_parent_standby = case == "standby"
        await asyncio.sleep(20)
        fleet.set_transform(FAULTY_IDS, add_offset(0, 20))
        await asyncio.sleep(10)
        assert fleet.get_problem().startswith(f"input_drift on {', '.join(FAULTY_IDS)}: rsrp")


@run_in_virtual_time
async def test_status_groups_the_towers_by_input():
    async with run_fleet(12) as fleet:
        fleet.set_transform([f"tower-0-{index}" for index in range(4)], add_offset(1, 20))
        fleet.set_transform(["tower-0-9"], add_offset(0, 30))
        await asyncio.sleep(10)
        assert fleet.get_problem().endswith("snr on tower-0-0, tower-0-1, tower-0-2 and 1 more; rsrp on tower-0-9")
        assert [node.id for node in fleet.status.create_summarizer().list_towers("input_drift:RSRP").towers] == [
            "tower-0-9"
        ]


@run_in_virtual_time
async def test_integer_inputs_are_not_compared():
    def append_id(cell_id):
        return lambda features: np.hstack([features, schema.inputs[1].pack_values(np.full(len(features), cell_id))])

    schema = Schema((*SCHEMA.inputs, InputSpec("cell", "int64", ())), ())
    async with run_fleet(model=build_model(schema, transform=append_id(5))) as fleet:
        fleet.set_transform(fleet.towers, append_id(2**40 + 77))
        fleet.set_transform(FAULTY_IDS[:1], lambda features: append_id(9)(add_offset(0, 20)(features)))
        await asyncio.sleep(10)
        assert fleet.list_reported_inputs() == {"tower-0-0": ("features.rsrp",)}


@run_in_virtual_time
async def test_malformed_profiles_of_a_minority_move_no_reference():
    async def send_profile(index, data, machine_id="hub-0-a"):
        request = TowerInputs(DecisionType.HANDOFF, 0, data)
        return await fleet.towers[f"tower-0-{index}"].transport.call_method(machine_id, EXCHANGE_INPUTS, request)

    fleet, random = MonitoredFleet(8, None), np.random.default_rng(0)
    data = profiles.encode_profile(expected := profiles.compute_profile(draw_features(random)))
    for index, item in enumerate([b"", b"\xff" * len(data), random.bytes(len(data)), data, data, data, data]):
        await asyncio.sleep(1)
        response = await send_profile(index, item)

    np.testing.assert_allclose(response.decode_reference(len(NAMES)).profile, expected, rtol=0.01, atol=0.02)
    with pytest.raises(RejectedError, match="malformed"):
        await send_profile(0, bytes(10_000))
    with pytest.raises(RejectedError, match="not a tower of hub hub-1"):
        await send_profile(0, data, "hub-1-a")


def test_profile_of_a_kept_gate_applies_to_renamed_values_and_not_to_moved_inputs():
    gate, item = build_model().gates[0], SCHEMA.inputs[0]
    unnamed, moved = (
        Schema((msgspec.structs.replace(item, value_names=()),), ()),
        Schema((InputSpec("x", "float32", ()), item), ()),
    )
    assert np.isfinite(profiles.read_calibration_profile(gate, unnamed)).all()
    assert np.isnan(profiles.read_calibration_profile(gate, moved)).all()


def test_calibration_rows_replace_the_profile_and_learning_keeps_it():
    def read_median(pair):
        return profiles.read_calibration_profile(pair.gates[0], pair.schema)[profiles.MEDIAN, 0]

    rows = draw_rows(2000, seed=1)
    rows.features[:, 0] += 1

    learned = LearningFleet(get_trained_pair()).run_period([rows] * 32)
    imported = calibrate_pair(get_trained_pair(), rows, LearningSettings())

    assert learned is not get_trained_pair() and read_median(learned) == read_median(get_trained_pair())
    assert (read_median(learned), read_median(imported)) == pytest.approx((0, 1), abs=0.15)


def test_history_covers_the_columns_beyond_an_encoded_profile_and_accepts_a_change_after_a_day():
    def add_profiles(offset, start_s, count):
        for index in range(count):
            features = add_offset(299, offset)(random.standard_normal((256, 300), np.float32))
            detector.add_profile(profiles.compute_profile(features), start_s + 60 * index)
        return {finding.column for finding in detector.list_findings()}

    random = np.random.default_rng(0)
    data = profiles.encode_profile(profiles.compute_profile(random.standard_normal((1000, 300), np.float32)))
    detector = DriftDetector(profiles.decode_profile(data, 300))
    assert not add_profiles(0, 0, 20)
    assert add_profiles(2, 2000, 50) == {299}
    assert not add_profiles(2, 2000 + ACCEPTANCE_TIME_S, 10 + HOLD_PROFILE_COUNT)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only calibration rows show the range of such an input")
def test_hour_of_the_day_may_step_without_calibration_rows():
    random = np.random.default_rng(0)
    detector = DriftDetector(np.full_like(profiles.compute_profile(draw_features(random)), np.nan))
    columns = set()
    for index, value in enumerate(np.repeat([*range(24), 0], 20)):
        detector.add_profile(profiles.compute_profile(set_value(1, value)(draw_features(random))), 180 * index)
        columns |= {finding.column for finding in detector.list_findings()}
    assert not columns


@pytest.mark.parametrize(("hour", "expected"), [(0, set()), (-12, {1})])
def test_hour_of_the_day_may_step_within_the_range_of_the_calibration_rows(hour, expected):
    random = np.random.default_rng(0)
    detector = DriftDetector(
        profiles.compute_profile(set_value(1, random.integers(0, 24, (2000, 1)))(draw_features(random, 2000)))
    )
    for index, value in enumerate([23] * 20 + [hour] * 3):
        detector.add_profile(profiles.compute_profile(set_value(1, value)(draw_features(random))), 60 * index)
    assert {finding.column for finding in detector.list_findings()} == expected
