"""What `publish` says about the actions of the new generation."""

from cellcascade.cli.released_generation import ReleasedGeneration
from cellcascade.core.validation.action_changes import count_action_changes
from cellcascade.errors import InputError
from cellcascade.generation.operator_messages import ActionChanges
from cellcascade.link.rpc import CallError
from cellcascade.model.spec import LabelledRows, ModelPair


def report_actions(
    pair: ModelPair, released: ReleasedGeneration, changes: ActionChanges | None, rows: LabelledRows | None
) -> tuple[dict[str, object], str]:
    """Return the JSON fields and the lines. `changes` are the core's counts, and `rows` the calibration rows."""
    lines, weights = [], {}
    if released.manifest and rows is not None and (changes is None or changes.source == "synthetic"):
        try:
            (tower, gates), (hub, _) = map(released.fetch_model, ("tower", "hub"))
            changes = count_action_changes(pair, ModelPair(tower, hub, gates), rows, pair.schema, "calibration")
        except (CallError, InputError, OSError) as error:  # The import has committed, so the command must not fail.
            lines.append(f"The previous generation cannot be read: {error}")
    if changes:
        counts = (
            f"{label} {count:,} of {size:,} ({count / size:.1%})" for label, (count, size) in changes.counts.items()
        )
        lines.append(f"Changed actions on {changes.source} rows: {', '.join(counts)}")
    elif released.manifest:
        lines.append("Changed actions: not counted; that needs --calibration-rows that both generations can read")
    for gate in pair.gates:
        for role in ("tower", "hub"):
            if values := gate.get_class_weights(role == "hub"):
                names = pair.schema.get_output(gate.decision_type.label).class_names
                ratios = {name: round(value / min(values), 2) for name, value in zip(names, values, strict=True)}
                weights[part := f"{role} {gate.decision_type.label}"] = ratios
                text = ", ".join(f"{name}: {ratio:g}" for name, ratio in ratios.items())
                lines.append(f"Class weights of the {part} model, which learning keeps: {text}")
    return {"action_changes": changes, "class_weights": weights}, "".join(f"{line}\n" for line in lines)
