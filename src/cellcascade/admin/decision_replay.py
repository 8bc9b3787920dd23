"""Computes logged decisions again on the operator's machine, with the code that towers and hubs serve with."""

from collections import defaultdict
from functools import cached_property

import numpy as np

from cellcascade.admin.decision_records import DecisionRecord, Replay
from cellcascade.errors import InputError
from cellcascade.model.client_schema import map_class_names
from cellcascade.model.schema import Schema
from cellcascade.model.schema_change import convert_features
from cellcascade.model.serving.fallback import FallbackModel
from cellcascade.model.serving.hub_answers import EXACT_LEVEL, compute_hub_answers
from cellcascade.model.serving.served_model import ServedModel
from cellcascade.model.spec import Floats, ModelPair
from cellcascade.protocol.client import DecisionFlag, Source, get_coarse_level

_BATCH_ROWS = 256


class DecisionReplayer:
    def __init__(self, generation: int, pair: ModelPair) -> None:
        self._pair = pair
        self._tower = ServedModel(generation, pair.schema.column_count, pair.gates, pair.tower, for_hub=False)
        self._fallback = FallbackModel(pair.tower.spec.heads, pair.gates, pair.schema)

    @cached_property
    def _hub(self) -> ServedModel:
        tower, pair = self._tower, self._pair
        return ServedModel(tower.generation, tower.feature_count, pair.gates, pair.hub, for_hub=True)

    def replay_records(self, records: list[DecisionRecord]) -> None:
        """Set `replay` of each record that has inputs, and that the generation can answer."""
        groups = defaultdict[int, list[DecisionRecord]](list)
        for record in records:
            if record.features is not None and record.decision_type in self._tower.class_counts:
                groups[record.schema.identity].append(record)
        for group in groups.values():
            for start in range(0, len(group), _BATCH_ROWS):
                batch = group[start : start + _BATCH_ROWS]
                self._replay_batch(
                    batch, self._convert_rows(batch[0].schema, np.array([row.features for row in batch]))
                )

    def _convert_rows(self, schema: Schema, features: Floats) -> Floats:
        try:
            return convert_features(features, schema, self._tower.schema)
        except InputError as error:
            raise InputError(f"generation {self._tower.generation} cannot read the logged inputs: {error}") from error

    def _get_level(self, flags: DecisionFlag) -> int:
        """Another generation can have fewer levels than that of the record."""
        codec = self._tower.row_codec
        is_reduced = codec.has_compact_encoding and DecisionFlag.REDUCED_PRECISION in flags
        return min(get_coarse_level(flags.value), len(codec.levels) - 1) if is_reduced else EXACT_LEVEL

    def _replay_batch(self, records: list[DecisionRecord], features: Floats) -> None:
        """A fallback stays one. Other rows keep their source in their own generation, and pass the gate in another."""
        tower, gate, names = self._tower, self._tower.gate, map_class_names(self._tower.schema)
        types = np.array([record.decision_type for record in records], np.uint8)
        with np.errstate(invalid="ignore"):
            answers = gate.answer_rows(tower.compute_logits(features), types.tolist(), features)
        sources = [
            record.source
            if record.source is Source.LOCAL_FALLBACK or record.generation == tower.generation
            else (Source.ESCALATED if is_low else Source.LOCAL)
            for record, (*_, is_low) in zip(records, answers, strict=True)
        ]
        hub_answers = {}
        if indices := [index for index, source in enumerate(sources) if source is Source.ESCALATED]:
            levels = np.array([self._get_level(records[index].flags) for index in indices])
            hub_probabilities = compute_hub_answers(
                self._pair.hub.spec,
                self._hub.compute_logits,
                gate,
                tower.row_codec,
                types[indices],
                features[indices],
                levels,
            )
            hub_answers = dict(zip(indices, hub_probabilities.tolist(), strict=True))
        fallback_values, fallback_confidences, _ = self._fallback.answer_rows(types, features)
        for index, (record, (values, confidence, _, _)) in enumerate(zip(records, answers, strict=True)):
            if index in hub_answers:
                values = gate.blend_row(values, hub_answers[index], record.decision_type)
            elif DecisionFlag.FALLBACK_MODEL in record.flags and record.decision_type in self._fallback.decision_types:
                values, confidence = fallback_values[index].tolist(), fallback_confidences[index]
            if np.isfinite(values).all():
                action, class_names = gate.choose_action(values, record.decision_type), names[record.decision_type]
                *probabilities, confidence = np.array([*values[: len(class_names)], confidence], np.float32).tolist()
                record.replay = Replay(
                    tower.generation, sources[index], action, class_names[action], probabilities, confidence
                )
