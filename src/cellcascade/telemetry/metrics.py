"""Converts a node's metrics and conditions to Prometheus metric families."""

import functools
import itertools
from collections.abc import Iterable, Iterator

import msgspec
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4
from prometheus_client.utils import floatToGoString

from cellcascade import __version__
from cellcascade.model.training.scores import Quality
from cellcascade.node.context import NodeContext
from cellcascade.telemetry.escalations import BUCKET_BOUNDS_MS, STAGES, Histograms

CONTENT_TYPE = CONTENT_TYPE_PLAIN_0_0_4
LABEL_NAMES = {
    "fallbacks_total": "reason",
    "escalation_misses_total": "cause",
    "link_bytes_total": "direction",
    "worker_utilization_ratio": "worker",
    "actions_total": "decision_type:action",
}
"""The names of the labels whose values follow the colons in a metric's key. The default is `kind`."""
_SAMPLES_PER_PART = 500
_HISTOGRAM_NAME = "escalation_stage_seconds"
_BUCKET_LABELS = [{"le": str(bound_ms / 1000).replace("inf", "+Inf")} for bound_ms in BUCKET_BOUNDS_MS]
_LABEL_ESCAPES = str.maketrans({"\\": r"\\", "\n": r"\n", '"': r"\""})


class Sample(msgspec.Struct, frozen=True, gc=False):
    key: str
    """In the form of `NodeContext.metrics`."""
    value: float
    labels: dict[str, str] = {}


def list_node_samples(context: NodeContext) -> list[Sample]:
    return [
        Sample("build_info", 1, {"version": __version__}),
        Sample("settings_version", context.settings_version),
        *(Sample(key, value) for key, value in context.metrics.copy().items()),
        *(Sample("condition", 1, {"condition": name}) for name in context.conditions.copy()),
    ]


def list_quality_samples(prefix: str, quality: Quality | None, labels: dict[str, str]) -> Iterator[Sample]:
    if quality:
        yield Sample(f"{prefix}scored_rows", quality.row_count, labels)
        yield Sample(f"{prefix}log_loss", quality.log_loss, labels)
        yield Sample(f"{prefix}accuracy", quality.accuracy, labels)
        for decision_type, cost in quality.cost.items():
            cost_labels = labels | {"decision_type": decision_type, "costs": f"{cost.matrix_hash:08x}"}
            yield Sample(f"{prefix}action_cost", cost.mean, cost_labels)
            yield Sample(f"{prefix}action_cost_standard_error", cost.standard_error, cost_labels)
        for decision_type, shares in quality.recall.items():
            for index, share in enumerate(shares):
                if share is not None:
                    yield Sample(
                        f"{prefix}recall", share, labels | {"decision_type": decision_type, "class": str(index)}
                    )


def list_histogram_samples(prefix: str, histograms: Histograms, labels: dict[str, str]) -> Iterator[Sample]:
    name = prefix + _HISTOGRAM_NAME
    for stage, (*row_counts, sum_ms) in zip(STAGES, histograms.tolist(), strict=True):
        stage_labels = labels | {"stage": stage}
        for bucket_labels, row_count in zip(_BUCKET_LABELS, itertools.accumulate(row_counts), strict=True):
            yield Sample(f"{name}_bucket", row_count, stage_labels | bucket_labels)
        yield Sample(f"{name}_count", sum(row_counts), stage_labels)
        yield Sample(f"{name}_sum", sum_ms / 1000, stage_labels)


def format_samples(prefix: str, samples: Iterable[Sample]) -> Iterator[bytes]:
    """Yield the text in parts, so that an event loop can run between them. A large fleet has 30,000 samples."""
    families: dict[str, list[Sample]] = {}
    for sample in samples:
        name = sample.key.partition(":")[0]
        families.setdefault(name.rpartition("_")[0] if _HISTOGRAM_NAME in name else name, []).append(sample)
    for family, members in sorted(families.items()):
        description = family.replace("_", " ").capitalize()
        header = f"# HELP {prefix}{family} {description}.\n# TYPE {prefix}{family} {_get_type(family)}\n"
        for start in range(0, len(members), _SAMPLES_PER_PART):
            lines = [prefix + _format_sample(sample) for sample in members[start : start + _SAMPLES_PER_PART]]
            yield "".join(lines if start else [header, *lines]).encode()


def _format_sample(sample: Sample) -> str:
    """`prometheus_client` takes four times as long, because it validates and escapes each name of each sample."""
    (name, _, label_value), labels = sample.key.partition(":"), sample.labels
    if label_value:
        names = LABEL_NAMES.get(name.removeprefix("fleet_"), "kind").split(":")
        labels = labels | dict(zip(names, label_value.split(":", len(names) - 1), strict=True))
    if labels:
        name += "{" + ",".join(map(_format_label, sorted(labels.items()))) + "}"
    return f"{name} {floatToGoString(sample.value)}\n"  # type: ignore[no-untyped-call]


@functools.lru_cache(4096)
def _format_label(label: tuple[str, str]) -> str:
    return f'{label[0]}="{label[1].translate(_LABEL_ESCAPES)}"'


def _get_type(name: str) -> str:
    if name.endswith(_HISTOGRAM_NAME):
        return "histogram"
    return "counter" if name.endswith("_total") else "gauge"
