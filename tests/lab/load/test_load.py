import asyncio
import time

import msgspec
import numpy as np
import pytest

from cellcascade.lab.cluster.shard import start_shard
from cellcascade.lab.history import DECISION_DTYPE, REQUEST_DTYPE, SampledDecision
from cellcascade.lab.load.arrivals import BURST_INTERVAL_NS, compute_tower_rates, draw_arrivals
from cellcascade.lab.scenario.file import LoadSettings
from cellcascade.protocol import client as protocol

TOWER_ID = "tower-0-0"
EVEN_LOAD = ("load.decisions_per_s=2000", "load.busiest_share=0.05", "load.pool_row_count=256")


def test_busiest_towers_carry_their_share():
    rates = np.sort(compute_tower_rates(LoadSettings(decisions_per_s=10), 1000, seed=1))
    assert rates.mean() == pytest.approx(10)
    assert rates[-50:].sum() / rates.sum() == pytest.approx(0.25)


def test_peak_rate_caps_towers_without_lowering_the_mean():
    rates = compute_tower_rates(LoadSettings(decisions_per_s=400), 9000, seed=1)
    assert (rates.mean(), rates.max()) == pytest.approx((400, 2000))


def test_arrivals_keep_their_mean_and_come_in_bursts():
    times_ns = draw_arrivals(np.random.default_rng(1), LoadSettings(), 500, 0, 400 * 10**9)
    counts = np.bincount(times_ns // BURST_INTERVAL_NS)
    assert counts.mean() == pytest.approx(50, rel=0.03)
    assert (counts > 100).mean() == pytest.approx(0.1, abs=0.02)


class FakeTower:
    """Escalates the rows whose first feature is above 1."""

    def __init__(self, is_responsive=True):
        self.is_responsive = is_responsive
        self.connection_count = 0
        self.payloads = {protocol.FrameKind.REQUESTS: bytearray(), protocol.FrameKind.OUTCOMES: bytearray()}

    async def serve_connection(self, reader, writer):
        self.connection_count += 1
        decoder = protocol.FrameDecoder()
        while data := await reader.read(65536):
            for kind, width, payload in decoder.decode_frames(data):
                self.payloads[kind] += payload
                if kind == protocol.FrameKind.REQUESTS and self.is_responsive:
                    requests = np.frombuffer(payload, protocol.get_request_dtype(width))
                    decisions = np.zeros(len(requests), protocol.get_decision_dtype(4))
                    decisions["request_id"] = requests["request_id"]
                    decisions["source"] = 1 + (requests["features"][:, 0] > 1)
                    decisions["probabilities"] = requests["features"][:, :4]
                    writer.write(protocol.encode_frame(protocol.FrameKind.DECISIONS, 4, decisions.tobytes()))
        writer.close()

    async def receive_load(self, spec):
        """Return the request records that a load process sent."""
        server = await asyncio.start_unix_server(self.serve_connection, f"{spec.socket_directory}/{TOWER_ID}.sock")
        async with server, start_shard("load", "cellcascade.lab.load.generator", spec) as shard:
            await shard.receive_line()
            shard.send_message(time.monotonic_ns())
            await shard.finish_output()
        return np.frombuffer(self.payloads[protocol.FrameKind.REQUESTS], protocol.get_request_dtype(32))


async def test_history_matches_what_the_tower_received_and_returned(prepare_shard, tmp_path):
    _, spec = prepare_shard([TOWER_ID], *EVEN_LOAD, "load.rows_per_request=4", "phases.0.duration_s=1.5")
    tower = FakeTower()
    received = await tower.receive_load(spec)
    requests = np.fromfile(tmp_path / "requests" / f"{TOWER_ID}.bin", REQUEST_DTYPE)
    decisions = np.fromfile(tmp_path / "decisions" / f"{TOWER_ID}.bin", DECISION_DTYPE)
    assert len(requests) == pytest.approx(3000, rel=0.1)
    assert np.array_equal(requests["scheduled_ns"], received["issued_ns"])
    assert np.array_equal(decisions["row_index"], np.arange(len(requests)))
    assert (decisions["received_ns"] > requests["scheduled_ns"]).all()
    assert np.array_equal(
        decisions["label_probability"], received["features"][decisions["row_index"], requests["label"]]
    )
    sample_lines = (tmp_path / "samples" / f"{TOWER_ID}.jsonl").read_bytes()
    samples = msgspec.json.Decoder(SampledDecision).decode_lines(sample_lines)
    assert samples and all(sample.features == received["features"][sample.row_index].tobytes() for sample in samples)
    outcomes = np.frombuffer(tower.payloads[protocol.FrameKind.OUTCOMES], protocol.get_outcome_dtype(32))
    assert len(outcomes) and not set(map(bytes, outcomes["features"])) & set(map(bytes, received["features"]))


async def test_group_load_steers_the_low_confidence_share(prepare_shard):
    phases = "phases=[{duration_s=0.8}, {duration_s=0.7, groups.hot.low_confidence_share=0.7}]"
    _, spec = prepare_shard([TOWER_ID], *EVEN_LOAD, phases, f'groups.hot.towers=["{TOWER_ID}"]')
    is_low_confidence = (await FakeTower().receive_load(spec))["features"][:, 0] > 1
    assert is_low_confidence[:1000].mean() < 0.3
    assert is_low_confidence[-1000:].mean() == pytest.approx(0.7, abs=0.07)


async def test_silent_tower_gets_the_full_load_on_new_connections(prepare_shard):
    _, spec = prepare_shard([TOWER_ID], *EVEN_LOAD, "load.client_timeout_s=0.3", "phases.0.duration_s=1")
    tower = FakeTower(is_responsive=False)
    assert len(await tower.receive_load(spec)) == pytest.approx(2000, rel=0.15)
    assert tower.connection_count > 1
