"""Computes the answer that a generation must give to an escalated row, at exact or at reduced precision."""

from pathlib import Path

from cellcascade.lab.checker.archive import Archive
from cellcascade.lab.checker.violations import Violations
from cellcascade.model.format.row_encoding import RowCodec
from cellcascade.model.serving.gate import ConfidenceGate
from cellcascade.model.serving.runtime import compute_all_logits
from cellcascade.model.spec import Floats, LabelledRows, ModelPair


def load_archived_pair(archive_directory: Path, generation: int) -> ModelPair:
    archive = Archive([archive_directory], Violations())
    manifest = archive.manifests[generation]
    return ModelPair(archive.load_model(manifest.tower.spec), archive.load_model(manifest.hub.spec), manifest.gates)


def compute_escalated_answers(pair: ModelPair, rows: LabelledRows, is_reduced: bool) -> Floats:
    """Return the probabilities of `rows`. If `is_reduced`, the hub model reads the features of the compact encoding."""
    gate, types = ConfidenceGate(pair.tower.spec.heads, pair.gates, pair.schema), rows.decision_types
    local, _, _ = gate.evaluate_tower(compute_all_logits(pair.tower, rows.features), types, rows.features)
    codec = RowCodec(pair.gates, pair.hub.spec.feature_count)
    features = codec.round_features(types, rows.features) if is_reduced else rows.features
    hub = gate.compute_hub_probabilities(compute_all_logits(pair.hub, features, for_hub=True), types)
    return gate.blend_probabilities(local, hub, types)
