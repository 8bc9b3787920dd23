"""A reference model of the operator's commands. Each check yields one message per violation.

A command that exits with 0 is *confirmed*: it holds until the next one on its subject, through every fault.
One that fails has no effect, unless it ran during a fault; then either result is right.
"""

import csv
import dataclasses
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from check_deltas import list_folds
from generations import INT8_TOLERANCE, TOLERANCE, Generation, Model
from history import STOP_KINDS, History, describe_command
from safetensors.numpy import load_file
from workload import DECISION_TYPES, POOL_ROW_COUNT, ROLES, SOURCES, build_row_pool, mask_client

PARTS = [f"{role} {name}" for role in ROLES for name in DECISION_TYPES]
PROBE_FEATURES = build_row_pool("probe")["features"][:64]
FAILED_VERDICTS = {"rejected", "unhealthy"}


def list_commands(history: History, *names: str) -> list[dict]:
    return [event for event in history.events["command_finished"] if event["words"][0] in names]


def list_confirmed(history: History, *names: str) -> list[dict]:
    return [event for event in list_commands(history, *names) if event["status"] == 0]


def get_core(event: dict) -> dict | None:
    """Return the core's state if `event` is a `status` of a core that commits."""
    core = (
        event["words"] == ["status"] and not event.get("is_forced") and event["status"] == 0 and event["output"]["core"]
    )
    return core if core and core["release"] and not core["suspension"] else None


def find_previous_core(history: History, command: dict) -> dict | None:
    earlier = (event for event in reversed(list_commands(history, "status")) if event["time_s"] < command["time_s"])
    return next(filter(None, map(get_core, earlier)), None)


def list_ancestors(history: History, number: int) -> list[int]:
    """Return `number` and the earlier generations that no rollback has discarded, without the rollbacks."""
    numbers = []
    while generation := history.generations.get(number):
        numbers += [] if generation.restores else [number]
        number = generation.restores or generation.replaces
    return numbers


def check_subjects(history: History) -> Iterator[str]:
    """`status` shows the pause, the pins and the validation set of the commands. A pause stops learned releases."""
    allowed: dict[object, set[bool]] = {}
    paused_release = None
    for event in history.events["command_finished"]:
        match event["words"]:
            case ["pause" | "resume" as name]:
                subject, value, paused_release = "paused", name == "pause", None
            case ["pin" | "unpin" as name, number]:
                subject, value = int(number), name == "pin"
            case ["validation", "set" | "clear" as name, *_]:
                subject, value = "validation", name == "set"
            case _:
                subject = None
        if subject and event["status"] == 0:
            allowed[subject] = {value}
        elif subject and event["is_degraded"]:
            allowed[subject] = allowed.get(subject, {False}) | {value}
        if not (core := get_core(event)):
            continue
        actual = dict.fromkeys(core["release"]["pinned"], True)
        actual |= {"paused": core["paused"], "validation": bool(core["validation_rows"])}
        for key in actual.keys() | allowed.keys():
            if actual.get(key, False) not in allowed.get(key, {False}):
                yield f"{describe_command(event)} shows {key} as {actual.get(key, False)}"
                allowed[key] = {False, True}
        if allowed.get("paused") == {True}:
            released = history.generations.get(core["release"]["released"])
            if released and released.kind == "learned" and paused_release not in (None, released.number):
                yield f"{describe_command(event)}: the learned generation {released.number} was released in a pause"
            paused_release = core["release"]["released"]


def name_lineage(history: History, number: int) -> int | str:
    """A recovery and the promotion of a shadow run commit an import again, with the same unique label."""
    lineage = history.generations[number].lineage
    first = history.generations.get(lineage)
    return first.label if first and first.kind == "import" and first.label else lineage


def list_rejected_lineages(history: History) -> set[int | str]:
    rows = [row for core in filter(None, map(get_core, list_commands(history, "status"))) for row in core["history"]]
    numbers = {row["generation"] for row in rows if (row["kind"], row["verdict"]) == ("import", "rejected")}
    return {name_lineage(history, number) for number in numbers & history.generations.keys()}


def check_served_lineages(history: History) -> Iterator[str]:
    """The core releases the lineage of the last `publish` or `rollback`, unless a trial holds or has rejected it."""
    rejected = list_rejected_lineages(history)
    allowed, in_trial, uncertain_from = set(), set(), np.inf
    for event in list_commands(history, "publish", "promote", "rollback", "status"):
        if "--shadow" in event["words"]:
            continue
        if event["words"][0] != "status":
            if event["status"] == 0 and event["output"]["generation"] in history.generations:
                lineage = name_lineage(history, event["output"]["generation"])
                has_trial = event["words"][0] != "rollback" and "--skip-canary" not in event["words"]
                in_trial = allowed | in_trial if has_trial else set()
                allowed = {lineage} | (in_trial if lineage in rejected else set())
                uncertain_from = uncertain_from if has_trial else np.inf
            elif event["is_degraded"] and (previous := find_previous_core(history, event)):
                uncertain_from = min(uncertain_from, previous["release"]["head"])
        elif (core := get_core(event)) and (released := history.generations.get(core["release"]["released"])):
            is_staged = any(core["release"][name] for name in ("canary", "staged")) or core.get("rollout")
            lineage = name_lineage(history, released.number)
            if lineage not in allowed | (in_trial if is_staged else set()) and released.lineage <= uncertain_from:
                yield f"{describe_command(event)}: the lineage is {lineage}; expected one of {allowed}"
                allowed.add(lineage)


def load_source(history: History, source: int | str, role: str) -> Model:
    """`source` is a generation, or the name of a trained pair."""
    if isinstance(source, str):
        return Model("", None, load_file(next(history.directory.glob(f"*/files/{source}/{role}.safetensors"))), [])
    return getattr(history.generations[source], role)


def has_equal_part(history: History, first: int | str, second: int | str, part: str) -> bool:
    """The core rounds the weights of an int8 import, which must not change its answers in int8."""
    role, name = part.split()
    models = [load_source(history, source, role) for source in (first, second)]
    models = [dataclasses.replace(model, is_int8=models[0].is_int8) for model in models]
    answers = (model.compute_probabilities(PROBE_FEATURES, DECISION_TYPES.index(name), 1) for model in models)
    return np.allclose(*answers, atol=INT8_TOLERANCE if models[0].is_int8 else TOLERANCE)


def check_imports(history: History) -> Iterator[str]:
    """An import answers as its files do, and otherwise as a release during its command. It is no stale export."""
    imported_parts = {}
    for event in list_confirmed(history, "publish"):
        generation = history.generations.get(event["output"]["generation"])
        if "sources" not in event or generation is None:
            continue
        sources, ancestors = event["sources"], list_ancestors(history, generation.replaces)
        if not ancestors:
            continue
        imported_parts[generation.number] = sources
        oldest = list_ancestors(history, find_previous_core(history, event)["release"]["released"])[:1]
        for part in PARTS:
            keys = [sources[part]] if part in sources else [key for key in ancestors if [key] >= oldest] + ancestors[:1]
            if not any(has_equal_part(history, generation.number, key, part) for key in keys):
                yield f"{describe_command(event)}: {part} of {generation.number} differs from that of {keys}"
        exported = {source for source in sources.values() if isinstance(source, int)}
        is_forced = "--allow-stale-export" in event["words"]
        expected_costs = event["costs"] or history.generations[ancestors[0]].action_costs[0]
        if generation.action_costs[0] != expected_costs and not (exported and is_forced):
            yield f"{describe_command(event)}: the costs are {generation.action_costs[0]}; expected {expected_costs}"
        for number in () if is_forced else exported:
            undone = set(ancestors) - set(list_ancestors(history, number))
            if any(isinstance(imported_parts.get(key, {}).get(part), str) for key in undone for part in sources):
                yield f"{describe_command(event)}: the export of {number} has undone one of the imports in {undone}"
            if list_ancestors(history, number)[0] not in ancestors and is_released(history, number):
                yield f"{describe_command(event)}: a rollback had discarded the exported generation {number}"


def is_released(history: History, number: int) -> bool:
    return any(event["stage"] == "all" for event in history.group_events("generation_released", "generation")[number])


def check_descendants(history: History) -> Iterator[str]:
    """Every generation of a lineage has its action costs, and models that were learned from its models."""
    origins: dict[str, str] = {}

    def list_identity(generation: Generation) -> list:
        models = (generation.tower, generation.hub)
        return [
            generation.action_costs,
            *(origins.setdefault(m.sha256, origins.get(m.base_sha256, m.sha256)) for m in models),
        ]

    for number, generation in history.generations.items():
        identity = list_identity(generation)
        if (first := history.generations.get(generation.lineage)) and identity != list_identity(first):
            yield f"generation {number} has other costs or origins than the first of its lineage, {first.number}"


def check_rollback_targets(history: History) -> Iterator[str]:
    """`rollback` restores the named generation, or else an earlier one, and skips no healthy generation."""
    for event in list_confirmed(history, "rollback"):
        output, core = event["output"], find_previous_core(history, event)
        if "--shadow" in event["words"] or (generation := history.generations.get(output["generation"])) is None:
            continue
        target = list_ancestors(history, generation.number)[:1]
        if "--to" in event["words"]:
            if target != list_ancestors(history, int(event["words"][-1]))[:1]:
                yield f"{describe_command(event)} has restored {target}"
            continue
        ancestors = list_ancestors(history, generation.replaces)
        verdicts = {row["generation"]: row["verdict"] for row in core["history"]}
        if not target or target[0] not in ancestors:
            yield f"{describe_command(event)} has restored {target}, which is not among {ancestors[:8]}"
        elif skipped := [key for key in ancestors[1 : ancestors.index(target[0])] if verdicts.get(key) == "healthy"]:
            yield f"{describe_command(event)} has restored {target}, and skipped the healthy generations {skipped}"
        elif target == ancestors[:1] and generation.number - 1 == generation.replaces:
            yield f"{describe_command(event)} has restored the served models of {target}"
        elif verdicts.get(target[0]) in FAILED_VERDICTS and not output.get("failed_ancestor"):
            yield f"{describe_command(event)} has restored the {verdicts[target[0]]} generation {target} silently"


def check_exports(history: History) -> Iterator[str]:
    """A safetensors export has the generation's tensors, and a pinned generation is retained until the core is lost."""
    for event in list_confirmed(history, "export"):
        number, path = event["output"].get("generation"), Path(event["output"]["hub"].partition("/record/")[2])
        is_comparable = path.suffix == ".safetensors" and number in history.generations
        if is_comparable and not history.has_equal_models(history.directory / path.parent, number):
            yield f"{describe_command(event)} differs from the archived models"
    losses_s = [event["time_s"] for event in history.events["core_lost"] if event["kind"] not in ("kill", "reboot")]
    for event in list_confirmed(history, "generations"):
        for row in event["output"] if event["time_s"] < min(losses_s, default=np.inf) else ():
            if row["pinned"] and not row["retained"]:
                yield f"{describe_command(event)}: the pinned generation {row['number']} is not retained"


def check_delta_states(history: History) -> Iterator[str]:
    """`delta show` names the generation whose receipt lists the delta, and calls no folded delta lost or refused."""
    folds = list_folds(history)
    for event in list_confirmed(history, "delta"):
        state, number, numbers = event["output"]["state"], event["output"]["generation"], folds[event["words"][-1]]
        is_folded = state in ("folded", "archived")
        if (is_folded and (not numbers or number not in (None, *numbers))) or (
            numbers and state in ("lost", "refused")
        ):
            yield f"{describe_command(event)} shows {state} in {number}; the receipts of {numbers} list it"


def check_logged_decisions(history: History) -> Iterator[str]:
    """`decisions` returns what the native client sent and received, replays it, and omits nothing without a note."""
    for event in list_confirmed(history, "decisions"):
        tower, pool = history.towers[tower_id := event["words"][1]], build_row_pool(tower_id)
        records = {record["request_id"]: record for record in event["output"]}
        rows = tower.received[mask_client(tower.received, "native") & (tower.received["error"] == 0)]
        is_logged, wrong_count = np.isin(rows["id"], np.array(list(records), "u8")), 0
        for row in rows[is_logged]:
            record, features = records[int(row["id"])], pool["features"][row["id"] % POOL_ROW_COUNT]
            wrong_count += not (
                (record["generation"], record["action"]) == (row["generation"], row["action"])
                and record["source"] == SOURCES[row["source"]]
                and np.allclose(record["probabilities"], row["probabilities"], atol=1e-3)
                and np.allclose((record["replay"] or record)["probabilities"], row["probabilities"], atol=1e-3)
                and (not record["inputs"] or np.allclose(record["inputs"]["features"], features))
            )
        if wrong_count or len(records) != len(event["output"]):
            yield f"{describe_command(event)}: {wrong_count} records are wrong, or some repeat"
        is_due = (tower.find_issued_ns(rows) > event["start_ns"] + 1e8) & (
            rows["received_ns"] < event["start_ns"] + 19e8
        )
        start_s = history.convert_time(event["host"], event["start_ns"])
        has_stopped = any(
            start_s < end_s < event["time_s"] + 60 for _, end_s in history.list_faults(tower_id, *STOP_KINDS)
        )
        has_note = any("the replay changed" not in line for line in event["error"].splitlines())
        if (missing_count := np.sum(is_due & ~is_logged)) and not (has_note or has_stopped):
            yield f"{describe_command(event)} omits {missing_count} decisions without a note"


def check_samples(history: History) -> Iterator[str]:
    """Each exported sample is a row that a client has sent, with its label, also if the client gave only its ID."""
    pool = np.concatenate([build_row_pool(tower_id) for tower_id in history.towers])
    squared_norms = np.square(pool["features"]).sum(axis=1)
    for event in list_confirmed(history, "samples"):
        with (history.directory / event["words"][2].partition("/record/")[2]).open() as file:
            wrong_count = 0
            for name, label, *values in list(csv.reader(file))[1::8]:
                features = np.array(values, "f4")
                row = pool[np.argmin(squared_norms - 2 * pool["features"] @ features)]
                is_equal = (DECISION_TYPES[row["type"]], str(row["label"])) == (name, label)
                wrong_count += not (is_equal and np.allclose(features, row["features"], atol=0.01))
        if wrong_count:
            yield f"{describe_command(event)} has {wrong_count} rows that no client has reported"
