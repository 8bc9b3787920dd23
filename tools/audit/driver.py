"""Deploys a fleet as docs/deployment.md describes, loads it, and keeps the state that the random steps share."""

import argparse
import http.client
import json
import random
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterable
from pathlib import Path

import numpy as np
import onnx
from deployment import Deployment
from safetensors.numpy import load_file
from workload import CLASS_COUNT, DECISION_TYPES, FEATURE_COUNT, ROLES, TOWER_FEATURE_COUNT, build_row_pool

PAIR_COUNT = 3
"""The last pair has had almost no training, so the core or a trial should reject it."""
TIMEOUT_S = 120
MAX_DURATION_S = 10**6


def write_onnx_file(source_path: Path, decision_type: int, path: Path) -> None:
    """Write one decision type of a trained MLP as another framework would: without cellcascade's metadata."""
    tensors = load_file(source_path)
    width, columns = (
        len(tensors["layer0.weight"]),
        slice(decision_type * CLASS_COUNT, (decision_type + 1) * CLASS_COUNT),
    )
    last = sum(name.endswith(".weight") for name in tensors) - 1
    lines = ["shifted = Sub(features, input_offset)", "values0 = Mul(shifted, input_scale)"]
    for index in range(last + 1):
        lines.append(f"logits{index} = Gemm(values{index}, layer{index}_weight, layer{index}_bias)")
        lines += [f"values{index + 1} = Relu(logits{index})"] if index < last else []
    signature = f"(float[rows,{width}] features) => (float[rows,{CLASS_COUNT}] logits{last})"
    model = onnx.parser.parse_model(f'<ir_version: 8, opset_import: ["": 17]> mlp {signature} {{ {" ".join(lines)} }}')
    for name, tensor in tensors.items():
        values = tensor[..., columns] if name.startswith(f"layer{last}") else tensor
        model.graph.initializer.append(onnx.numpy_helper.from_array(np.array(values), name.replace(".", "_")))
    onnx.save(model, path)


class Driver(Deployment):
    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__(options.output.resolve(), options.old_executable or options.executable)
        self.options, self.random = options, random.Random(options.seed)
        self.core_ids = ["c1"] if options.single_site else ["c1", "c2", "c3"]
        self.hub_ids = [f"h{index + 1}" for index in range(options.hubs)]
        self.tower_ids = [f"t{index + 1}" for index in range(options.towers)]
        self.status: dict = {}
        self.is_degraded = False
        """While true, any command may fail, and one that fails may still take effect."""
        self.is_forced = False
        """While true, the core may lack the commands that only excluded hubs store."""
        self.backup_paths: list[Path] = []
        self.exports: list[dict] = []
        self.revoked_credentials: list[Path] = []
        self.role_credentials: dict[str, Path] = {}
        self.has_outdated_images = False
        """Whether members or keys have changed since `save_images`."""
        self.native_recorder: subprocess.Popen
        self.call_recorders: list[subprocess.Popen] = []

    def list_machine_ids(self, *hub_ids: str) -> list[str]:
        return [hub_id + letter for hub_id in hub_ids or self.hub_ids for letter in "abc"]

    def list_node_ids(self) -> list[str]:
        return self.core_ids + self.list_machine_ids() + self.tower_ids

    def create_path(self, prefix: str) -> Path:
        return self.operator_directory / "files" / f"{prefix}{time.monotonic_ns() // 10**6}"

    def run_command(self, *arguments: object, expected_status: int | None = None, **fields: object) -> dict:
        if self.is_degraded and expected_status == 0:
            expected_status = None
        result = super().run_command(
            *arguments,
            expected_status=expected_status,
            is_degraded=self.is_degraded and expected_status != 2,
            is_forced=self.is_forced,
            is_upgraded=self.is_upgraded(),
            launch_ns=time.monotonic_ns(),
            **fields,
        )
        if arguments[0] == "fleet":
            (self.directory / "record" / "fleet.toml").write_text(self.fleet_path.read_text())
            self.record_event("fleet_changed", fleet=self.read_fleet())
        return result

    def is_upgraded(self) -> bool:
        return self.executable != self.options.old_executable

    def read_status(self) -> dict | None:
        """Run `status`, which is how the reference model observes the core. Return None unless the core commits."""
        result = self.run_command("status")
        if result["status"] or result["output"]["core"]["suspension"] or not result["output"]["core"]["release"]:
            return None
        self.status = result["output"]
        return self.status

    def get_release(self) -> dict:
        return self.status["core"]["release"]

    def wait_until(self, description: str, predicate: Callable[[], object], timeout_s: float = TIMEOUT_S) -> None:
        """Raise TimeoutError if `predicate` stays false, because later steps would then exceed the fault model."""
        start_s = time.monotonic()
        while not predicate():
            self.record_exits()
            if time.monotonic() - start_s > timeout_s:
                raise TimeoutError(f"expected within {timeout_s} s: {description}")
            time.sleep(0.5)
        self.record_event("wait_finished", description=description, duration_s=time.monotonic() - start_s)

    def read_tower_generation(self, tower_id: str) -> int:
        connection = http.client.HTTPConnection(self.hosts[tower_id], 8000, timeout=2)
        try:
            connection.request("GET", "/v2/models/handoff")
            return int(json.load(connection.getresponse()).get("versions", [0])[0])
        except OSError:
            return 0
        finally:
            connection.close()

    def wait_for_towers(self, tower_ids: Iterable[str]) -> None:
        number = self.get_release()["released"]
        for tower_id in tower_ids:
            self.wait_until(f"{tower_id} runs {number}", lambda key=tower_id: self.read_tower_generation(key) >= number)

    def wait_for_fleet(self) -> None:
        """Wait until the core commits, every node reports to it, and every tower has the released generation."""

        def is_connected() -> bool:
            status = self.read_status()
            problems = " ".join(map(str, status["problems"])) if status else "awaiting_"
            has_towers = status and status["fleet"]["towers"]["connected_count"] == len(self.tower_ids)
            return has_towers and not re.search(
                "awaiting_|no_hub_quorum|reading_|down|not report|on their standby", problems
            )

        self.wait_until("all nodes are connected and recovered", is_connected)
        self.wait_for_towers(self.tower_ids)

    def wait_for_recovery(self, node_ids: list[str], since_ns: int) -> None:
        for node_id in node_ids:
            for event in {"c": ["recovery_finished"], "h": ["recovery_finished", "register_refilled"]}.get(
                node_id[0], []
            ):
                self.wait_until(f"{node_id} logs {event}", lambda: self.has_logged(node_id, event, since_ns))  # noqa: B023

    def deploy_fleet(self) -> None:
        lines = ["id,role,hub,host,http_host,watermark_directory"]
        for node_id in self.core_ids + self.list_machine_ids():
            role, hub_id = (
                ("witness" if node_id == "c3" else "core", "") if node_id[0] == "c" else ("hub", node_id[:-1])
            )
            lines.append(f"{node_id},{role},{hub_id},{self.create_host(node_id)},,/watermark")
        for index, tower_id in enumerate(self.tower_ids):
            hub_id, watermark = self.hub_ids[index % len(self.hub_ids)], "/watermark" if index % 4 == 3 else ""
            lines.append(f"{tower_id},tower,{hub_id},,{self.create_host(tower_id)},{watermark}")
        (self.directory / "sites.csv").write_text("\n".join(lines) + "\n")
        self.run_command("init", "sites.csv", "--output", "deployment", expected_status=0)
        self.fleet_path.write_text(self.fleet_path.read_text().partition("[capacity]")[0])
        with self.fleet_path.open("a") as file:
            file.write(
                f"[links]\ntower_budget_mbps = {self.options.tower_budget_mbps}\n"
                "[learning]\ndelta_period_s = 4.0\nsample_rows = 64\n"
                "[deltas]\ntakeover_delay_s = 3.0\nmax_retry_delay_s = 2.0\n"
                "[release]\ngeneration_period_s = 5.0\ncanary_share = 0.05\nretained_generations = 12\n"
            )
            file.write("" if self.options.old_executable else "[decision_log]\nstore_inputs = true\n")
        self.run_command("fleet", "split", expected_status=0)
        self.train_pairs()
        self.start_recorder("record_traffic.py")
        self.start_recorder("record_copies.py", self.directory / "machines", "--pattern=h*/disk/data/*")
        for node_id in self.list_node_ids():
            self.install_node(node_id)
        self.start_nodes(self.list_node_ids())
        files = [f"--{role}={self.operator_directory}/files/pair0/{role}.safetensors" for role in ROLES]
        self.wait_until(
            "the first publish succeeds",
            lambda: self.run_command("publish", *files, "--tower-precision=float32")["status"] == 0,
        )
        self.wait_for_fleet()
        self.start_clients()
        self.save_images(self.list_node_ids())

    def train_pairs(self) -> None:
        directory = self.operator_directory / "files"
        directory.mkdir()
        lines = ["decision_type,label," + ",".join(f"f{index}" for index in range(FEATURE_COUNT))]
        for row in build_row_pool("training"):
            lines.append(",".join(map(str, [DECISION_TYPES[row["type"]], row["label"], *row["features"]])))
        (directory / "rows.csv").write_text("\n".join(lines) + "\n")
        for index in range(PAIR_COUNT):
            pair_directory, step_count = directory / f"pair{index}", 8 if index == PAIR_COUNT - 1 else 400
            options = [
                f"--tower-features={TOWER_FEATURE_COUNT}",
                *(f"--{role}-widths={self.options.widths}" for role in ROLES),
                f"--steps={step_count}",
                f"--seed={index}",
            ]
            self.run_command("train", f"--rows={directory}/rows.csv", *options, f"--output={pair_directory}")
            for role in ROLES:
                for decision_type, name in enumerate(DECISION_TYPES):
                    path = pair_directory / f"{role}_{name}.onnx"
                    write_onnx_file(pair_directory / f"{role}.safetensors", decision_type, path)

    def start_clients(self) -> None:
        def list_options(tower_id: str) -> list[str]:
            return [f"--output={self.get_record_directory(tower_id)}", f"--duration-s={MAX_DURATION_S}"]

        sockets = [f"{self.get_path(key, 'run')}/{key}.sock" for key in self.tower_ids]
        rates = [f"{path}={self.options.rows_per_s}" for path in sockets]
        rates += [] if self.options.old_executable else ["--outcome-ids"]
        self.native_recorder = self.start_recorder(
            "record_decisions.py", *rates, *list_options("t1"), "--settle-s=1000"
        )
        self.call_recorders = [
            self.start_recorder("record_http.py", "t1", f"{self.hosts['t1']}:8000", *list_options("t1")),
            self.start_recorder("../record_python_client.py", "t2", sockets[1], *list_options("t2")),
        ]

    def stop_clients(self) -> None:
        self.native_recorder.send_signal(signal.SIGINT)
        for recorder in self.call_recorders:
            recorder.terminate()
        for recorder in [self.native_recorder, *self.call_recorders]:
            recorder.wait()
