"""The layout and record formats of a lab run's history, which the lab writes and the checker reads.

    run.json                       RunInfo
    fleet.toml                     the fleet file
    hosts/<index>/host.json        HostInfo
        logs/<process>.jsonl       standard error of each daemon, appended across restarts
        requests/<tower>.bin       REQUEST_DTYPE records, one per row that was scheduled
        decisions/<tower>.bin      DECISION_DTYPE records, one per decision that the client returned
        samples/<tower>.jsonl      SampledDecision
        samples/<tower>.shed.bin   the float32 features of every shed row, in the order of the decision records
        links/<link name>.<n>.bin  TRAFFIC_DTYPE records; the files of one link name are added up
        faults.jsonl               FaultRecord
        resources.jsonl            ResourceSample
        model_timings.jsonl        ModelTiming, before and after the load, if the scenario sets `model.hub_timing_s`
        status.json                the outputs of `status --json`, if the scenario sets `monitoring_interval_s`
        observations.jsonl         files that the observer found on the nodes' disks
        archive/                   the audit archive that the host's daemons share

Every `_ns` value is CLOCK_MONOTONIC of the host that recorded it. `HostInfo.start_ns` aligns the hosts.
Link names are `tower.<tower>`, `access.<hub>`, `uplink.<hub>` and `core.<lower ID>.<higher ID>`.
"""

from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

REQUEST_DTYPE = np.dtype([("scheduled_ns", "<i8"), ("send_lag_us", "<u4"), ("decision_type", "u1"), ("label", "u1")])

DECISION_DTYPE = np.dtype(
    [
        ("row_index", "<u4"),  # Index of the row in the tower's request file.
        ("received_ns", "<i8"),
        ("generation", "<u4"),
        ("source", "u1"),  # A client Source value, or one of the codes below.
        ("reason", "u1"),  # A client FallbackReason value, or one of the codes below; 0 is none.
        ("action", "u1"),
        ("tower_confidence", "<f4"),
        ("label_probability", "<f4"),  # The probability that the decision gave to the true label.
    ]
)
SOURCE_OVERLOADED = 253
"""The tower returned the `overloaded` error."""
SOURCE_NOT_READY = 254
"""The tower returned the `not_ready` error."""
SOURCE_ERROR = 255
"""The tower returned another error. A row whose connection failed has no record."""
REASON_FALLBACK_MODEL = 254
"""The decision had the FALLBACK_MODEL flag, and the reason LOCAL_DEADLINE."""
REASON_REDUCED_PRECISION = 255
"""The decision had the REDUCED_PRECISION flag."""

TRAFFIC_DTYPE = np.dtype([("time_ns", "<i8"), ("up_bytes", "<u4"), ("down_bytes", "<u4")])
"""Wire bytes offered to a link, before its limiter, in the TRAFFIC_BIN_NS from `time_ns`. Empty bins are omitted."""
TRAFFIC_BIN_NS = 10_000_000
MODEL_TIMINGS_NAME = "model_timings.jsonl"


def mark_shed_rows(decisions: NDArray[np.void]) -> NDArray[np.bool_]:
    """`decisions` are DECISION_DTYPE records."""
    return np.asarray((decisions["source"] == SOURCE_OVERLOADED) | (decisions["reason"] == REASON_FALLBACK_MODEL))


class RunInfo(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    scenario_name: str
    seed: int
    convergence_limit_s: float
    """The 30-minute limit, scaled down with the scenario's periods."""
    client_timeout_s: float = 3.0
    drift_times_s: list[float] = []
    overrides: tuple[str, ...] = ()
    groups: dict[str, list[str]] = {}
    interval_edges_s: list[int] = []


class PollRecord(msgspec.Struct, array_like=True):
    kind: str
    time_s: float
    duration_s: float | None
    """None if the poll failed."""


class HostInfo(msgspec.Struct, kw_only=True):
    start_ns: int
    """The start of the load, which is the same instant on every host."""
    load_end_ns: int
    end_ns: int
    """The end of the settling phase, before the daemons are stopped."""
    ready_seconds: float
    process_count: int
    hub_cpu_seconds: float
    """CPU time of all hub processes during the load."""
    tower_cpu_seconds: float
    cpu_quotas: str
    """`cgroup v1`, `cgroup v2`, or `not applied: <reason>`."""
    link_mode: str
    network_round_trip_ms: tuple[float, float] | None = None
    """The median and the 99th percentile of the probes to other hosts."""
    polls: list[PollRecord] = []
    errors: list[str] = []
    """What invalidates the run: a daemon that exited by itself, a failed action, a fault that never started."""


class ResourceSample(msgspec.Struct, kw_only=True):
    """The resources of one daemon, or of one relay or load process (role `lab`), with its child processes."""

    time_ns: int
    process: str
    role: str
    cpu_seconds: float
    """Cumulative, across restarts."""
    resident_bytes: int
    peak_resident_bytes: int
    proportional_bytes: int
    """Resident memory in which a shared page counts once across its users. See `sample_resources`."""
    descriptor_count: int
    disk_bytes: int


class ModelTiming(msgspec.Struct):
    rows_per_cpu_second: dict[str, float]
    """The rate of the hub model alone, at its best batch size, on the CPUs of each hub machine."""
    concurrent_ns: int | None = None
    """The time of a timing that ran during the load."""


class SampledDecision(msgspec.Struct, array_like=True):
    """The input and output of one row, chosen at random before it was sent."""

    row_index: int
    features: bytes
    """float32 values."""
    probabilities: list[float]
    coarse_level: int = 0


class FaultRecord(msgspec.Struct, kw_only=True):
    """A fault or an operator action."""

    kind: str
    """kill, pause, throttle, wipe, restore, corrupt, fill_disk, step_clock, partition, degrade, publish or rollback."""
    node_ids: list[str]
    """Every affected node, including towers that share the target's process."""
    start_ns: int
    end_ns: int
    """When the fault was undone; for a restarted tower, when its client socket accepted a connection again."""
    detail: str = ""
