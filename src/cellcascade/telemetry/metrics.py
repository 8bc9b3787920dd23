"""Converts a node's metrics and conditions to Prometheus metric families."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, Metric, generate_latest

from cellcascade import __version__
from cellcascade.model.training.scores import Quality
from cellcascade.node.context import NodeContext

CONTENT_TYPE = CONTENT_TYPE_PLAIN_0_0_4
LABEL_NAMES = {"fallbacks_total": "reason", "link_bytes_total": "direction"}
"""The name of the label whose value follows the colon in a metric's key. The default is `kind`."""


class Sample(NamedTuple):
    key: str
    """In the form of `NodeContext.metrics`."""
    value: float
    labels: dict[str, str] = {}


@dataclass
class _Collector:
    families: list[Metric]

    def collect(self) -> list[Metric]:
        return self.families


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
        for decision_type, shares in quality.recall.items():
            for index, share in enumerate(shares):
                if share is not None:
                    yield Sample(
                        f"{prefix}recall", share, labels | {"decision_type": decision_type, "class": str(index)}
                    )


def format_samples(prefix: str, samples: Iterable[Sample]) -> bytes:
    families: dict[str, Metric] = {}
    for key, value, labels in samples:
        name, _, label_value = key.partition(":")
        if label_value:
            labels = {**labels, LABEL_NAMES.get(name.removeprefix("fleet_"), "kind"): label_value}
        if name not in families:
            description = f"{name.replace('_', ' ').capitalize()}."
            families[name] = Metric(prefix + name.removesuffix("_total"), description, _get_type(name))
        families[name].add_sample(prefix + name, labels, value)
    return generate_latest(_Collector([families[name] for name in sorted(families)]))


def _get_type(name: str) -> str:
    return "counter" if name.endswith("_total") else "gauge"
