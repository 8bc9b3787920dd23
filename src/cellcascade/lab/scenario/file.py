"""The scenario file: the fleet, network, load and faults of a lab run."""

import math
import tomllib
from collections.abc import Callable, Mapping, Sequence
from itertools import accumulate
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec

from cellcascade.config.section import Count, NonNegative, Positive, Section, SectionT, Share
from cellcascade.errors import InputError
from cellcascade.lab.faults.specs import AnyFault, Degrade, Publish, RandomFaults, Rollback
from cellcascade.lab.scenario.costs import CostSettings
from cellcascade.lab.scenario.expectation import Expectation
from cellcascade.model.schema import MAX_CLASS_COUNT

MAX_EXTENDS_DEPTH = 8
MAX_REPORTED_INTERVALS = 12


class TopologySettings(Section, frozen=True):
    """Nodes are named `tower-<hub>-<n>`, `hub-<hub>-a` to `-c`, `core-a`, `core-b` and `witness`."""

    towers_per_hub: Annotated[
        tuple[Annotated[int, msgspec.Meta(ge=1, le=2000)], ...], msgspec.Meta(min_length=1, max_length=200)
    ] = (4,)
    towers_per_process: Count = 1
    worker_count: Count = 1
    """Escalation workers of each hub machine."""
    standby_hubs: bool = True
    """With two or more hubs, give each tower its default standby hub."""
    replicated_core: bool = False
    """Two sites and a witness on etcd, instead of one site with the embedded store."""
    tower_http: bool = False
    """Start the HTTP listener of each tower."""
    core_host_count: Annotated[int, msgspec.Meta(ge=0, le=3)] = 0
    hub_host_count: Annotated[int, msgspec.Meta(ge=0)] = 0
    """On several machines, the first ones run only core nodes and the next ones only hub machines.

    With 0, that role shares the towers' machines.
    """


class QuotaSettings(Section, frozen=True):
    """CPU cores for each node. A process gets the sum for its towers. A role without a value has no quota."""

    tower_cores: Positive | None = 0.5
    hub_cores: Positive | None = None
    core_cores: Positive | None = None
    tower_cpu_share: Share = 0.0
    """The share of the host's CPUs on which only towers run. With 0, every process may run on every CPU."""
    hub_cpu_count: Count | None = None
    """CPUs that each hub machine has to itself, if the host has enough. Relays then cannot preempt its workers."""
    poll_idle_cpus: bool = False
    """Keep the CPUs from halting. Turn it on to measure latency on a virtual machine, where it removes wake-up delays
    of 5 to 20 ms (journal/tracing-stalls.md). It is off because it runs every CPU at full load. A run on several
    machines ignores it, because there it tripled the network's 99th percentile (journal/fleet-scale.md)."""


class ModelSettings(Section, frozen=True):
    tower_hidden_widths: tuple[Count, ...] = (32,)
    hub_hidden_widths: tuple[Count, ...] = (256, 256)
    """The hidden layers set the cost of a row."""
    hub_recurrent_step_count: Annotated[int, msgspec.Meta(ge=0)] = 0
    """Above 0, the hub model is an untrained recurrent network with this many steps and a state of 256 values."""
    tower_dense_width: Count | None = None
    hub_dense_width: Count | None = None
    """If set, the model is an ONNX graph of 30 residual layers. Widths 576, 912 and 4096 give 40, 100 and 2,014 MB."""
    tower_dense_step_count: Annotated[int, msgspec.Meta(ge=0)] = 0
    """The steps, of about 0.1 s each at width 576, that train all layers of the dense tower model."""
    tower_tuning_step_count: Annotated[int, msgspec.Meta(ge=0)] = 0
    """In a `publish` action: the steps that fine-tune the dense tower model of the first generation."""
    tower_precision: Literal["float32", "int8"] = "float32"
    hub_precision: Literal["float32", "int8", "float16"] = "float32"
    """float16 needs a GPU."""
    hub_timing_s: NonNegative = 0.0
    """Time the hub model alone for this long before and after the load, which `lab overload` needs."""
    tower_table_mb: NonNegative = 0.0
    hub_table_mb: NonNegative = 0.0
    """An incompressible, sparsely accessed table adds size without cost."""
    low_confidence_share: Share = 0.05
    """The share of rows below the published thresholds. A weak generation has a high one."""
    training_row_count: Count = 20_000
    drifted_row_share: Share = 0.0
    """The share of the training rows that have full drift."""
    training_step_count: Annotated[int, msgspec.Meta(ge=0)] = 2000
    seed: Annotated[int, msgspec.Meta(ge=0)] = 0
    """Added to the seed of the run."""

    def __post_init__(self) -> None:
        if self.hub_dense_width and self.hub_recurrent_step_count:
            raise ValueError("hub_dense_width and hub_recurrent_step_count select different hub models; set only one")


class LoadSettings(Section, frozen=True):
    source: Literal["radio", "traces"] = "radio"
    feature_count: Count = 32
    """Width of a simulated row."""
    class_count: Annotated[int, msgspec.Meta(ge=2, le=MAX_CLASS_COUNT)] = 4
    """Of the simulated interference decision."""
    decisions_per_s: NonNegative = 100.0
    """Mean over the towers."""
    peak_decisions_per_s: Positive = 2000.0
    """No tower's rate exceeds this, even in a burst."""
    busiest_share: Annotated[float, msgspec.Meta(ge=0.05, le=0.9)] = 0.25
    """The share of the traffic that the busiest 5% of towers carry. 0.05 is even traffic."""
    burst_factor: Annotated[float, msgspec.Meta(ge=1, le=10)] = 3.0
    """A tower runs at this multiple of its mean rate for a tenth of the time."""
    rows_per_request: Annotated[int, msgspec.Meta(ge=1, le=256)] = 1
    outcomes_per_s: NonNegative = 50.0
    """Labelled outcomes reported to each tower."""
    pool_row_count: Count = 4096
    """Distinct request rows for each tower and drift level. Outcomes come from a separate pool."""
    samples_per_s: NonNegative = 200.0
    """Rows of the whole fleet whose inputs and outputs are kept for recomputation."""
    client_timeout_s: Positive = 3.0
    """A client reconnects when a tower with unanswered requests is silent for this long."""
    process_count: Count | None = None
    """Load processes on each host. The default follows the request rate."""


class GroupSettings(Section, frozen=True):
    towers: tuple[str, ...] = ("tower-*",)
    """Glob patterns of tower IDs, or names of earlier groups."""
    exclude: tuple[str, ...] = ()
    """Selectors of towers that are left out."""
    count: Count | None = None
    """Draw this many of the matching towers from the seed. The default is all."""
    share: Share | None = None
    """Instead of `count`: this share of the fleet's towers."""
    link: dict[str, int | float | tuple[float, float]] = {}
    """Keys of [network.tower] that differ for these towers. Each tower draws its own value from a `[low, high]`."""

    def __post_init__(self) -> None:
        if self.count and self.share is not None:
            raise InputError("a group has either `count` or `share`, not both")
        for choose_value in (min, max):
            override_section(LinkConditions(), self.resolve_link(choose_value))

    def resolve_link(self, choose_value: Callable[[float, float], float]) -> dict[str, float]:
        return {key: choose_value(*value) if isinstance(value, tuple) else value for key, value in self.link.items()}


class GroupLoad(Section, frozen=True, kw_only=True):
    rate_factor: NonNegative = 1.0
    low_confidence_share: Share | None = None
    """Choose rows so that this share is below the threshold. The default is an unbiased choice."""


class Phase(GroupLoad, frozen=True, kw_only=True):
    duration_s: Positive
    drift: Share = 0.0
    """Drift level of the radio simulator. The first models are trained at 0."""
    groups: dict[str, GroupLoad] = {}
    """The load of the named groups, which replaces that of the phase."""


class LinkConditions(Section, frozen=True):
    """The physical properties of a link, for each direction. Budgets and overhead are in [fleet.links]."""

    rate_mbps: Positive | None = None
    queue_bytes: Count = 64_000
    round_trip_ms: NonNegative = 0.0
    jitter_ms: NonNegative = 0.0
    """A packet is delayed by up to this much more, without reordering."""
    loss: Share = 0.0
    loss_burst_ms: NonNegative = 0.0
    """Above 0, the link drops every packet for the share `loss` of the time, in bursts of this mean length."""
    duplication: Share = 0.0
    reordering: Share = 0.0
    policer_mbps: Positive | None = None
    policer_burst_bytes: Count = 4000
    """A token bucket before the queue drops the packets that exceed it, and delays none."""
    escalation_round_trip_ms: NonNegative | None = None
    """Replaces `round_trip_ms` for the flows to the workers' ports, as on equal-cost paths of unequal length."""
    path_mtu_bytes: Count | None = None
    """A larger packet, tunnel overhead included, is dropped without an ICMP message."""


class AccessConditions(Section, frozen=True):
    """The queue that all towers of a hub share."""

    rate_mbps: Positive | None = None
    queue_bytes: Count = 1_000_000


class NetworkSettings(Section, frozen=True):
    mode: Literal["virtual", "kernel"] = "virtual"
    process_count: Count | None = None
    """Relay processes for the towers of each host. The default follows the packet rate."""
    tower: LinkConditions = LinkConditions()
    access: AccessConditions = AccessConditions()
    lan: LinkConditions = LinkConditions()
    uplink: LinkConditions = LinkConditions()
    core: LinkConditions = LinkConditions()


class Scenario(Section, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    name: str
    """The default is the file name without its suffix."""
    seed: Annotated[int, msgspec.Meta(ge=0)] = 1
    ready_timeout_s: Positive = 120.0
    """The time limit for every tower to run the first generation."""
    settling_timeout_s: Positive | None = None
    """Time allowed after the load for the last deltas to be folded. The default is `convergence_limit_s`."""
    convergence_limit_s: Positive = 60.0
    """The 30-minute limit, scaled down with the periods."""
    monitoring_interval_s: Positive | None = None
    """Poll `status`, the dashboard and the metrics of cores and hubs at this interval during the load."""
    preseed_blobs: bool = False
    """Put the first generation's blobs on the nodes' disks before they start."""
    topology: TopologySettings = TopologySettings()
    quotas: QuotaSettings = QuotaSettings()
    model: ModelSettings = ModelSettings()
    load: LoadSettings = LoadSettings()
    network: NetworkSettings = NetworkSettings()
    fleet: dict[str, dict[str, Any]] = {}
    """Settings tables of the fleet file, such as [fleet.links]."""
    groups: dict[str, GroupSettings] = {}
    phases: Annotated[tuple[Phase, ...], msgspec.Meta(min_length=1)]
    faults: tuple[AnyFault, ...] = ()
    random_faults: RandomFaults = RandomFaults()
    actions: tuple[Publish | Rollback, ...] = ()
    expectations: tuple[Expectation, ...] = ()
    costs: CostSettings = CostSettings()
    overrides: tuple[str, ...] = ()
    """The overrides that `load_scenario` applied, for the report."""

    def __post_init__(self) -> None:
        for table, entries in (("faults", self.faults), ("actions", self.actions)):
            for index, entry in enumerate(entries):
                if entry.at_s >= self.duration_s:
                    raise InputError(f"{table}.{index}.at_s is {entry.at_s}, but the load ends at {self.duration_s} s")
                if isinstance(entry, Degrade):
                    override_section(LinkConditions(), entry.link)
                elif isinstance(entry, Publish):
                    override_section(self.model, entry.model)
        for index, expectation in enumerate(self.expectations):
            if expectation.start_s >= min(self.duration_s, expectation.end_s or self.duration_s):
                raise InputError(f"expectations.{index}.start_s must precede its end_s and the end of the load")
        for name in {name for phase in self.phases for name in phase.groups} - self.groups.keys():
            raise InputError(f"a phase names group {name!r}, which is not in [groups]")
        if self.network.mode == "kernel" and self.topology.towers_per_process > 1:
            raise InputError('network.mode = "kernel" needs topology.towers_per_process = 1')

    @property
    def duration_s(self) -> float:
        return sum(phase.duration_s for phase in self.phases)

    def list_interval_edges_s(self) -> list[int]:
        """Return the seconds at which a phase, fault or action starts or ends. If those are many, divide evenly."""
        end_s = math.ceil(self.duration_s)
        times_s = [0, *accumulate(phase.duration_s for phase in self.phases), *(item.at_s for item in self.actions)]
        times_s += [time_s for fault in self.faults for time_s in (int(fault.at_s), fault.at_s + fault.duration_s)]
        edges_s = sorted({min(math.ceil(time_s), end_s) for time_s in times_s})
        if len(edges_s) > MAX_REPORTED_INTERVALS or self.random_faults.count:
            return [*range(0, end_s, math.ceil(end_s / MAX_REPORTED_INTERVALS)), end_s]
        return edges_s


def override_section(section: SectionT, values: Mapping[str, object]) -> SectionT:
    """Return a validated copy of `section` with `values` replaced."""
    try:
        return msgspec.convert(msgspec.to_builtins(section) | dict(values), type(section))
    except msgspec.ValidationError as error:
        raise InputError(f"{dict(values)}: {error}") from error


def load_scenario(path: Path, overrides: Sequence[str] = ()) -> Scenario:
    """Read the scenario at `path`. Each override is `dotted.key=TOML value`; a number in the key is an array index."""
    document = _read_document(path, MAX_EXTENDS_DEPTH)
    for override in overrides:
        _apply_override(document, override)
    try:
        return msgspec.convert(document | {"overrides": overrides}, Scenario)
    except msgspec.ValidationError as error:
        raise InputError(f"{path}: {error}") from error


def _read_document(path: Path, remaining_depth: int) -> dict[str, Any]:
    """Parse `path`, merged over the file that its `extends` key names."""
    try:
        document = {"name": path.stem} | tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except (tomllib.TOMLDecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{path}: {error}") from error
    if "extends" not in document:
        return document
    if remaining_depth == 0:
        raise InputError(f"{path}: `extends` is circular or nested more than {MAX_EXTENDS_DEPTH} deep")
    return _merge_tables(_read_document(path.parent / str(document.pop("extends")), remaining_depth - 1), document)


def _merge_tables(base: dict[str, Any], changes: dict[str, Any]) -> dict[str, Any]:
    merged = base | changes
    for key, value in changes.items():
        if isinstance(value, dict) and isinstance(base.get(key), dict):
            merged[key] = _merge_tables(base[key], value)
    return merged


def _apply_override(document: dict[str, Any], override: str) -> None:
    dotted_key, separator, text = override.partition("=")
    if not separator:
        raise InputError(f"override {override!r} is not of the form key=value")
    try:
        value = tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        value = text
    *parent_keys, last_key = dotted_key.strip().split(".")
    parent: Any = document
    try:
        for key in parent_keys:
            parent = parent[int(key)] if isinstance(parent, list) else parent.setdefault(key, {})
        parent[int(last_key) if isinstance(parent, list) else last_key] = value
    except (ValueError, IndexError, AttributeError, TypeError) as error:
        raise InputError(f"override {override!r}: the scenario has no table or array element {dotted_key!r}") from error
