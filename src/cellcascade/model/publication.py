"""Turns the model files that an operator publishes into a checked, calibrated pair."""

import dataclasses
import functools
import itertools
import math
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from cellcascade.config.learning import LearningSettings
from cellcascade.errors import InputError
from cellcascade.model.client_schema import check_announcement_size
from cellcascade.model.format.files import KeptModel, LoadedModel, read_model_pair
from cellcascade.model.format.rows import check_rows, select_rows
from cellcascade.model.format.rows_csv import RowsFile
from cellcascade.model.format.schema_file import SchemaFile
from cellcascade.model.format.tensors import attach_schema
from cellcascade.model.framework_check import compare_with_framework
from cellcascade.model.input_profile import add_calibration_profiles
from cellcascade.model.onnx.adapter import fit_adapter_scaling
from cellcascade.model.onnx.training import check_trainable_tensors
from cellcascade.model.schema import Schema
from cellcascade.model.schema_change import (
    add_missing_defaults,
    convert_features,
    inherit_declarations,
    list_breaking_changes,
)
from cellcascade.model.serving.mlp import INPUT_OFFSET_NAME
from cellcascade.model.spec import DecisionType, Gate, LabelledRows, Model, ModelPair
from cellcascade.model.training.action_costs import check_action_costs
from cellcascade.model.training.calibration import MIN_CALIBRATION_ROWS, Part, calibrate_gates
from cellcascade.model.training.class_order import check_class_order, check_labelled_order
from cellcascade.model.training.distillation import attach_fallback_models, replace_teacher
from cellcascade.model.training.evaluation import PairAnswers, compute_model_probabilities, is_better_than_constant
from cellcascade.model.training.input_transform import compute_typical_row
from cellcascade.model.training.operating_point import create_weighted_gates
from cellcascade.model.training.pair import check_model_pair
from cellcascade.model.training.row_filter import mark_trainable_rows

MAX_TOWER_GRAPH_BYTES = 2 << 20
"""Parsing a graph holds the GIL for about 5 ms per MiB, at every generation. Trees are part of the graph."""

_DEFAULT_THRESHOLD = 0.05
_MAX_DEFAULT_FAILURE_SHARE = 0.01
_MIN_MINORITY_ROWS = 50
"""With fewer rows outside the commonest label, even a correct model cannot show that it beats a constant."""


class LoadedPair(NamedTuple):
    pair: ModelPair
    current: Schema | None
    """The fleet's schema, from which the pair has inherited."""
    models: dict[str, LoadedModel]
    """By role."""

    def list_kept_gates(self) -> dict[Part, Gate]:
        """Return the released gate of each part that no file replaces."""
        return {
            (gate.decision_type, role == "hub"): gate
            for role, model in self.models.items()
            for gate in model.gates
            if gate.decision_type in model.kept_types
        }

    def list_removed_types(self) -> tuple[DecisionType, ...]:
        types = (DecisionType[output.name.upper()] for output in (self.current.outputs if self.current else ()))
        return tuple(item for item in types if item not in [gate.decision_type for gate in self.pair.gates])

    def list_unproven_types(self) -> tuple[DecisionType, ...]:
        """Return the decision types for which the files do not show that both models order the classes alike."""
        tower, hub = (model.order_proofs for model in self.models.values())
        types = (gate.decision_type for gate in self.pair.gates)
        return tuple(item for item in types if tower.get(item, set()).isdisjoint(hub.get(item, ())))

    def compare_with_frameworks(self, rows_file: RowsFile | None) -> list[str]:
        """Raise InputError if a file disagrees with the probabilities in `rows_file`. Return the compared parts."""
        if rows_file is None:
            return []
        schema, models = self.pair.schema, self.models.items()
        return [part for role, model in models for part in compare_with_framework(model, role, schema, rows_file)]


def load_model_pair(
    tower_sources: Sequence[str],
    hub_sources: Sequence[str],
    schema_file: SchemaFile,
    rows_file: RowsFile | None,
    settings: LearningSettings,
    fetch_schema: Callable[[], Schema | None],
    tower_patterns: Sequence[str] = (),
    hub_patterns: Sequence[str] = (),
    fetch_model: Callable[[str], tuple[Model, tuple[Gate, ...]]] | None = None,
) -> LoadedPair:
    """Return the pair, verified also on `rows_file`.

    `fetch_model` returns the released model of a role, with the gates. It answers what the role's files do not.
    """
    fetch_schema = functools.cache(fetch_schema)

    def fetch_kept_model(role: str, file_types: Collection[DecisionType]) -> KeptModel | None:
        if fetch_model is None or len(file_types) == len(DecisionType) or (current := fetch_schema()) is None:
            return None
        labels = {output.name for output in current.outputs}
        kept_types = tuple(item for item in DecisionType if item.label in labels and item not in file_types)
        return KeptModel(*fetch_model(role), kept_types) if kept_types else None

    def read_rows(schema: Schema) -> LabelledRows:
        assert rows_file is not None
        current = fetch_schema()
        schema = schema_file.apply_to_inputs(inherit_declarations(schema, current)) if current else schema
        return rows_file.parse_unlabelled_rows(schema)

    arguments = tower_sources, hub_sources, tower_patterns, hub_patterns, schema_file
    models = read_model_pair(*arguments, read_rows if rows_file else None, fetch_kept_model)
    pair = prepare_model_pair(*models, settings)
    if current := fetch_schema():
        pair = inherit_schema(pair, current, schema_file)
        for loaded in models:
            loaded.check_value_names(pair.schema)
    check_action_costs(pair.schema)
    return LoadedPair(pair, current, dict(zip(("tower", "hub"), models, strict=True)))


def prepare_model_pair(tower: LoadedModel, hub: LoadedModel, settings: LearningSettings) -> ModelPair:
    """Return the checked pair, with the gates of its files, or else with _DEFAULT_THRESHOLD."""
    gates = tuple(_combine_gates(tower, hub, head.decision_type) for head in tower.model.spec.heads)
    if (graph_bytes := len(tower.model.graph or b"")) > MAX_TOWER_GRAPH_BYTES:
        raise InputError(
            f"the graph of the tower model ({tower.description}) has {graph_bytes:,} bytes without its weight tensors; "
            f"loading more than {MAX_TOWER_GRAPH_BYTES:,} would stall decisions. Use fewer or shallower trees"
        )
    pair = ModelPair(tower.model, hub.model, gates)
    check_announcement_size(pair.schema)
    try:
        check_model_pair(pair)
    except InputError as error:
        raise InputError(f"{error} (tower: {tower.description}; hub: {hub.description})") from error
    for model, plugin_name in ((pair.tower, settings.tower_trainer), (pair.hub, settings.hub_trainer)):
        if model.spec.kind == "onnx" and plugin_name is None:
            check_trainable_tensors(model)
    return pair


def inherit_schema(pair: ModelPair, current: Schema, schema_file: SchemaFile) -> ModelPair:
    """Keep the declarations of the fleet's `current` schema that neither `pair` nor `schema_file` replaces."""
    return _replace_schema(pair, schema_file.apply_to(inherit_declarations(pair.schema, current)))


def declare_schema(pair: ModelPair, schema_file: SchemaFile) -> ModelPair:
    """Apply `schema_file` to a pair that has been published."""
    if any(table.kind or table.hub_kind for table in schema_file.outputs.values()):
        raise InputError("kind and hub_kind in the --schema file apply to model files, not to a generation")
    schema_file.check_names(pair.schema, "the generation's models")
    if schema_file.outputs:
        check_action_costs(schema_file.apply_to(pair.schema))
    return _replace_schema(pair, schema_file.apply_to(pair.schema))


def ensure_compatible_schema(pair: ModelPair, current: Schema, rows: LabelledRows | None) -> ModelPair:
    """Give new features a typical value as a default. Raise InputError if a client of `current` would still break."""
    typical_row = pair.hub.tensors.get(INPUT_OFFSET_NAME) if rows is None else compute_typical_row(rows.features)
    if typical_row is not None and typical_row.shape != (pair.schema.column_count,):
        typical_row = None  # A user's tensor has that name.
    original, pair = pair, _replace_schema(pair, add_missing_defaults(pair.schema, current, typical_row))
    if changes := list_breaking_changes(pair.schema, current):
        raise InputError(
            f"the clients of the released generation would break: {'; '.join(changes)}. Declare names, classes, "
            "action_costs and defaults with --schema; --calibration-rows also gives new values their defaults. "
            "If no client depends on that schema, pass --allow-breaking-schema"
        )
    if rows is None or typical_row is None or not _describe_default_failure(pair, current, rows):
        return pair
    # A mean of categories is no category, so try the nearest values that occur.
    nearest_row = np.take_along_axis(rows.features, np.abs(rows.features - typical_row).argmin(0, keepdims=True), 0)[0]
    pair = _replace_schema(original, add_missing_defaults(original.schema, current, nearest_row))
    if failure := _describe_default_failure(pair, current, rows):
        raise InputError(f"with the defaults of the new values, {failure}. Declare other defaults with --schema")
    return pair


def _describe_default_failure(pair: ModelPair, current: Schema, rows: LabelledRows) -> str | None:
    """Return which model fails on `rows` once they have only the values that the clients of `current` send."""
    if pair.schema.column_slices == current.column_slices:
        return None
    sent_features = convert_features(rows.features, pair.schema, current)
    filled = dataclasses.replace(rows, features=convert_features(sent_features, current, pair.schema))
    for role, model in (("tower", pair.tower), ("hub", pair.hub)):
        was_answered, is_answered = (mark_trainable_rows(model, item, role == "hub") for item in (rows, filled))
        for output in current.outputs:
            mask = was_answered & (rows.decision_types == DecisionType[output.name.upper()])
            if (failed_count := (mask & ~is_answered).sum()) > _MAX_DEFAULT_FAILURE_SHARE * mask.sum():
                return f"the {role} model fails on {failed_count:,} of {mask.sum():,} {output.name} calibration rows"
    return None


def calibrate_pair(
    pair: ModelPair,
    rows: LabelledRows,
    settings: LearningSettings,
    kept_gates: Mapping[Part, Gate] | None = None,
    released_schema: Schema | None = None,
) -> ModelPair:
    """Fit the gates to `rows`. A part in `kept_gates` keeps its class weights and its temperature.

    A decision type with both parts kept needs no rows. Rows recalibrate it only if its costs differ from those of
    `released_schema`, or if nothing changes in any decision type.
    """
    kept_gates = kept_gates or {}
    kept_types = [item for item in DecisionType if {(item, False), (item, True)} <= kept_gates.keys()]
    schemas = pair.schema, released_schema or pair.schema
    unchanged_types = [
        item for item in kept_types if len({schema.get_output(item.label).action_costs for schema in schemas}) == 1
    ]
    has_change = len(unchanged_types) < len(pair.gates)
    fixed_types = [
        item for item in kept_types if item not in rows.decision_types or (has_change and item in unchanged_types)
    ]
    _check_calibration_rows(rows, pair, fixed_types)
    tower, hub = (fit_adapter_scaling(model, rows.features) for model in (pair.tower, pair.hub))
    weighted = create_weighted_gates(ModelPair(tower, hub, pair.gates), rows, kept_gates)
    # A few hundred rows cannot fit new scorers or temperatures, so the pair's stay unless the rows show better ones.
    inherited_names = "scorer", "deferral", "tower_temperature", "hub_temperature", "has_masked_classes"
    initial = [_copy_fields(old, new, *inherited_names) for old, new in zip(pair.gates, weighted, strict=True)]
    share = settings.escalation_share
    fitted = calibrate_gates(tower, hub, rows, share, None, initial, MIN_CALIBRATION_ROWS, kept_gates)
    fitted = _keep_confirmed_selections(pair, fitted, rows, share)
    fitted = attach_fallback_models(ModelPair(tower, hub, fitted), rows).gates
    gates = []
    for old, new in zip(pair.gates, add_calibration_profiles(fitted, pair.schema, rows), strict=True):
        if old.decision_type in fixed_types:  # All gates share the coarse levels, which build on their row encodings.
            encoding_names = ("row_encoding", "coarse_encoding") if new.row_encoding else ()
            new = _copy_fields(new, replace_teacher(old, tower), *encoding_names)
        gates.append(new)
    return ModelPair(tower, hub, tuple(gates))


def _copy_fields(source: Gate, target: Gate, *names: str) -> Gate:
    return msgspec.structs.replace(target, **{name: getattr(source, name) for name in names})


def _keep_confirmed_selections(
    pair: ModelPair, fitted: tuple[Gate, ...], rows: LabelledRows, escalation_share: float
) -> tuple[Gate, ...]:
    """A gate that keeps its scorer also keeps its threshold, if its share of `rows` is within three standard errors.

    A new threshold from 500 rows misses a share of 5% by about a fifth.
    """
    gates, is_escalated = [], PairAnswers(pair, rows).is_escalated
    for old, new in zip(pair.gates, fitted, strict=True):
        flags = is_escalated[rows.decision_types == old.decision_type]
        if old.scorer and (old.scorer, old.tower_temperature) == (new.scorer, new.tower_temperature) and len(flags):
            limit = 3 * math.sqrt(escalation_share * (1 - escalation_share) / len(flags))
            if abs(flags.mean() - escalation_share) <= limit:
                new = _copy_fields(old, new, "threshold", "deferral")
        gates.append(new)
    return tuple(gates)


def check_predictive_power(pair: ModelPair, rows: LabelledRows) -> None:
    """Raise InputError if a model's own, uncalibrated answers are no better than a constant on the labelled `rows`,
    or if the two models order their classes differently there.
    """
    answers = {
        role: compute_model_probabilities(model, (), rows, for_hub=role == "hub")
        for role, model in (("tower", pair.tower), ("hub", pair.hub))
    }
    for head, (role, probabilities) in itertools.product(pair.hub.spec.heads, answers.items()):
        mask = (rows.decision_types == head.decision_type) & ~np.isnan(probabilities).any(axis=1)
        labels = rows.labels[mask]
        minority_count = len(labels) - np.bincount(labels).max(initial=0)
        if minority_count >= _MIN_MINORITY_ROWS and not is_better_than_constant(probabilities[mask], labels):
            raise InputError(
                f"the {role} model is no better than a constant on {len(labels):,} {head.decision_type.label} "
                f"calibration rows: its accuracy is {(probabilities[mask].argmax(axis=1) == labels).mean():.1%}, and "
                f"the commonest label has {np.bincount(labels).max() / len(labels):.1%}. Compare the exported file "
                "with its framework, and check the order of the classes and of the columns. "
                "--skip-validation omits this test"
            )
    check_class_order(pair, rows, PairAnswers(pair, rows))
    for head in pair.hub.spec.heads:
        check_labelled_order(pair, head, select_rows(rows, rows.decision_types == head.decision_type))


def _replace_schema(pair: ModelPair, schema: Schema) -> ModelPair:
    if schema == pair.schema:
        return pair
    check_announcement_size(schema)
    return ModelPair(attach_schema(pair.tower, schema), attach_schema(pair.hub, schema), pair.gates)


def _combine_gates(tower: LoadedModel, hub: LoadedModel, decision_type: DecisionType) -> Gate:
    """A row encoding and a hub weight are valid only for the pair that they were fitted to."""
    gate, hub_gate = _get_gate(tower, decision_type), _get_gate(hub, decision_type)
    has_same_models = gate == hub_gate
    if decision_type in tower.kept_types:
        gate = replace_teacher(gate, tower.model)
    if has_same_models:
        return gate
    if gate.scorer and len(gate.scorer) != 4 * (hub.model.spec.feature_count + 1):
        gate = msgspec.structs.replace(gate, threshold=_DEFAULT_THRESHOLD, scorer=b"", deferral=None)
    return msgspec.structs.replace(
        gate,
        hub_temperature=hub_gate.hub_temperature,
        row_encoding=None,
        coarse_encoding=None,
        hub_weight=1.0,
        hub_class_weights=hub_gate.hub_class_weights,
        has_provisional_weights=gate.has_provisional_weights or hub_gate.has_provisional_weights,
        weight_row_count=gate.weight_row_count if gate.tower_class_weights else hub_gate.weight_row_count,
    )


def _get_gate(loaded: LoadedModel, decision_type: DecisionType) -> Gate:
    default = Gate(decision_type, _DEFAULT_THRESHOLD, tower_temperature=1.0, hub_temperature=1.0)
    return next((gate for gate in loaded.gates if gate.decision_type == decision_type), default)


def _check_calibration_rows(rows: LabelledRows, pair: ModelPair, fixed_types: Collection[DecisionType]) -> None:
    spec = pair.hub.spec
    if rows.features.shape[1] != spec.feature_count:
        raise InputError(f"the calibration rows have {rows.features.shape[1]} features; expected {spec.feature_count}")
    check_rows(rows, spec)
    for head in spec.heads:
        row_count = (rows.decision_types == head.decision_type).sum()
        if row_count < MIN_CALIBRATION_ROWS and head.decision_type not in fixed_types:
            raise InputError(
                f"calibration needs {MIN_CALIBRATION_ROWS} {head.decision_type.label} rows; got {row_count}"
            )
