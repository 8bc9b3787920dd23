"""Compares the model behind `cellcascade plan` with a lab run, for the run's models and request rates."""

import argparse
from pathlib import Path

import msgspec
from msgspec.structs import replace

from cellcascade.admin.hardware import ModelProfile, create_profile
from cellcascade.admin.plan import plan_fleet
from cellcascade.cli.tables import format_table
from cellcascade.config.capacity import CapacitySettings
from cellcascade.config.fleet import Fleet
from cellcascade.generation.transfer_time import HubLinks
from cellcascade.lab.checker.archive import Archive
from cellcascade.lab.checker.events import read_json_lines
from cellcascade.lab.checker.violations import Violations
from cellcascade.lab.history import ResourceSample
from cellcascade.lab.report.fields import Report
from cellcascade.lab.scenario.plan import Plan, load_plan
from cellcascade.model.format.tensors import decode_spec
from cellcascade.model.hardware import measure_model
from cellcascade.model.spec import Model


def measure_profile(model: Model, for_hub: bool, core_count: float = 1) -> ModelProfile:
    return create_profile(measure_model(model, for_hub, core_count))


def describe_fleet(run: Plan, rates: dict[str, float]) -> Fleet:
    """Return the fleet file of an operator who knows the links of `run`, and the decisions per second of its towers."""
    links = {tower_id: run.tower_links.get(tower_id, run.scenario.network.tower) for tower_id in rates}
    towers = tuple(
        replace(
            tower,
            peak_decisions_per_s=rates[tower.id],
            round_trip_ms=links[tower.id].round_trip_ms,
            rows_per_request=run.scenario.load.rows_per_request,
            loss=links[tower.id].loss,
        )
        for tower in run.fleet.towers
    )
    return replace(run.fleet, towers=towers)


def read_samples(output_directory: Path) -> list[ResourceSample]:
    paths = output_directory.glob("history/hosts/*/resources.jsonl")
    return [sample for path in paths for sample in read_json_lines(path, ResourceSample)]


def compare_run(output_directory: Path) -> list[tuple[str, float, float | None]]:
    """Return each figure's name, prediction and measurement. Only one of the times applies to a given scenario."""
    history_directory = output_directory / "history"
    report = msgspec.json.decode((output_directory / "report.json").read_bytes(), type=Report)
    archive = Archive(sorted(history_directory.glob("hosts/*/archive")), Violations())
    head = archive.manifests[max(archive.manifests)]
    specs = [decode_spec(archive.read_blob(model.spec)) for model in (head.tower, head.hub)]
    tower_mb, hub_mb = (sum(blob.size_bytes for blob in spec.list_blobs()) / 1e6 for spec in specs)
    capacity = CapacitySettings(tower_mb, hub_mb, 4e-6 * specs[1].parameter_count / hub_mb, head.feature_count)
    rates = {tower.tower_id: tower.decision_count / report.load_seconds for tower in report.towers}
    run = load_plan(output_directory / "plan")
    fleet = replace(
        describe_fleet(run, rates),
        capacity=capacity,
        learning=replace(run.fleet.learning, escalation_share=report.low_confidence_count / report.decision_count),
    )
    worker_core_count = (run.scenario.quotas.hub_cpu_count or 1) / run.scenario.topology.worker_count
    profiles = (
        measure_profile(archive.load_model(head.tower.spec), False),
        measure_profile(archive.load_model(head.hub.spec), True, worker_core_count),
    )
    plan, sizes_bytes = plan_fleet(fleet, profiles), (capacity.tower_model_mb * 1e6, capacity.hub_model_mb * 1e6)
    import_s = max(HubLinks(fleet, hub, capacity).compute_rollout_s(*sizes_bytes) for hub in fleet.hubs)
    samples = read_samples(output_directory)

    def find_peak_mb(role: str, field: str) -> float:
        return float(max(getattr(sample, field) for sample in samples if sample.role == role)) / 1e6

    return [
        ("learned rollout, s", max(hub.rollout_s for hub in plan.hubs), report.max_rollout_seconds),
        ("imported rollout, s", import_s, report.max_rollout_seconds),
        ("recovery from empty disks, s", max(hub.recovery_s for hub in plan.hubs), report.ready_seconds),
        ("tower cores", plan.tower_cpu_cores, report.tower_cpu_cores),
        ("hub cores", sum(hub.cpu_cores for hub in plan.hubs), report.hub_cpu_cores),
        ("rows/s per worker at 99.9%", min(hub.worker_rows_per_s for hub in plan.hubs), None),
        ("hub memory, MB", max(hub.memory_mb for hub in plan.hubs), find_peak_mb("hub", "proportional_bytes")),
        ("hub disk, MB", max(hub.disk_mb for hub in plan.hubs), find_peak_mb("hub", "disk_bytes")),
        ("core memory, MB", plan.core_memory_mb, find_peak_mb("core", "peak_resident_bytes")),
        ("core disk, MB", plan.core_disk_mb, find_peak_mb("core", "disk_bytes")),
    ]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    rows: list[dict[str, object]] = [
        {"figure": name, "predicted": round(predicted, 2), "measured": measured and round(measured, 2)}
        for name, predicted, measured in compare_run(parser.parse_args().output_directory)
    ]
    print(format_table(rows))
