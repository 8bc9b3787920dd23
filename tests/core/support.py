"""Fleets, models and batches for the core's tests."""

import functools

import msgspec
import numpy as np

from cellcascade.config.fleet import CoreNode, Fleet, Hub, HubMachine, Tower
from cellcascade.config.learning import LearningSettings
from cellcascade.config.release import ReleaseSettings
from cellcascade.delta.content import build_delta_content
from cellcascade.delta.merge import BatchBuilder
from cellcascade.delta.records import Delta, DeltaId
from cellcascade.delta.sample import SampleOrigin
from cellcascade.model.spec import DecisionType, Head, LabelledRows
from cellcascade.model.training.pair import train_model_pair
from tests import waiting

SITE_IDS = ("east", "west")
CORE_IDS = (*SITE_IDS, "witness")
MACHINE_IDS = ("m0", "m1", "m2")


def build_fleet(
    core_ids=CORE_IDS, tower_count=3, address_prefix="127.0.0", hub_ids=("hub",), regions=(), **release_settings
):
    """The towers are in each of `regions` in turn."""
    cores = tuple(
        CoreNode(id=core_id, host=f"{address_prefix}.{index + 1}", http_port=0, witness=core_id == "witness")
        for index, core_id in enumerate(core_ids)
    )
    machines = [HubMachine(id=f"m{index}", host=f"{address_prefix}.{index + 10}") for index in range(3 * len(hub_ids))]
    return Fleet(
        format_version=1,
        cores=cores,
        hubs=tuple(Hub(hub_id, tuple(machines[3 * index : 3 * index + 3])) for index, hub_id in enumerate(hub_ids)),
        towers=tuple(
            Tower(id=f"t{index}", hub="hub", labels={"region": regions[index % len(regions)]} if regions else {})
            for index in range(tower_count)
        ),
        release=ReleaseSettings(**release_settings),
    )


def build_rows(row_count, seed):
    features = np.random.default_rng(seed).standard_normal((row_count, 4), np.float32)
    return LabelledRows(np.zeros(row_count, np.uint8), features, (features[:, 0] > 0).astype(np.uint8))


@functools.cache
def build_pair(seed=0, escalation_share=0.05, feature_count=4, decision_type=DecisionType.HANDOFF):
    rows = build_rows(2000, seed)
    return train_model_pair(
        LabelledRows(rows.decision_types + int(decision_type), rows.features[:, :feature_count], rows.labels),
        [Head(decision_type, 2)],
        feature_count,
        tower_widths=(8,),
        hub_widths=(64,),
        escalation_share=escalation_share,
        step_count=50,
        seed=seed,
    )


def build_delta(sequence, lineage=1, sample_row_count=10, tower_id="", rows=None):
    """Without `tower_id`, the sample has no origin."""
    update = np.random.default_rng(sequence).standard_normal(build_pair().tower.spec.parameter_count, np.float32) / 100
    rows, origin = rows or build_rows(sample_row_count, sequence), SampleOrigin(tower_id)
    content = build_delta_content(lineage, lineage, update, 100, rows, origin)
    return Delta(DeltaId("t0", "f" * 16, sequence), content)


def build_batch(*deltas, hub_id="hub", machine_ids=MACHINE_IDS[:2]):
    builder = BatchBuilder(deltas[0].content.lineage, hub_id, LearningSettings())
    for delta in deltas:
        builder.add_delta(msgspec.msgpack.encode(delta), machine_ids, 0)
    return builder.build_batch()


wait_until = functools.partial(waiting.wait_until, timeout_s=60, interval_s=0.05)
