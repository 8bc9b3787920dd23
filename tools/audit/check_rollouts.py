"""Checks of waves, holds and shadow runs. Each yields one message per violation."""

from collections.abc import Iterator

import numpy as np
from check_commands import get_core, list_commands, list_rejected_lineages, name_lineage
from history import History, describe_command

MAX_ARRIVAL_S = 5


def is_effective(event: dict) -> bool:
    """Return whether the command has, or may have, taken effect."""
    return event["status"] == 0 or event["is_degraded"]


def check_waves(history: History) -> Iterator[str]:
    """A tower answers with a held import only after a command has selected it, and never with a shadow run's."""
    for event in list_commands(history, "publish"):
        if not {"--hold", "--shadow"} & {*event["words"]}:
            continue
        selections = [event] if "--hold" in event["words"] else []
        for promotion in filter(is_effective, list_commands(history, "promote")):
            number = (promotion["output"] or {}).get("generation")
            is_other = number in history.generations and history.generations[number].label != event["label"]
            selections += [promotion] if promotion["time_s"] > event["time_s"] and not is_other else []
        numbers = [number for number in history.generations if name_lineage(history, number) == event["label"]]
        for tower_id, tower in history.towers.items():
            start_ns = min((item["launch_ns"] for item in selections if tower_id in item["tower_ids"]), default=np.inf)
            rows = tower.received[(tower.received["error"] == 0) & (tower.received["received_ns"] < start_ns)]
            if served := sorted(np.intersect1d(rows["generation"], numbers).tolist()):
                yield f"{describe_command(event)}: {tower_id} served {served} before any command selected it"


def check_holds(history: History) -> Iterator[str]:
    """A confirmed hold or shadow run lasts, with all its waves, until a command or a rejection ends it."""
    rejected, label, is_shadow, tower_ids = list_rejected_lineages(history), None, False, set()
    held_times_s = {}
    for event in list_commands(history, "publish", "promote", "rollback", "status"):
        words, core = event["words"], get_core(event)
        if words[0] != "status" and is_effective(event):
            generation = history.generations.get((event["output"] or {}).get("generation"))
            is_wave = words[0] == "promote" and event["status"] == 0 and event["output"]["is_held"]
            earlier_ids = tower_ids if is_wave and label and not is_shadow else set()
            is_shadow, tower_ids = "--shadow" in words, earlier_ids | {*(event.get("tower_ids") or ())}
            is_started = is_wave or (words[0] == "publish" and (is_shadow or "--hold" in words))
            label = generation.label if generation and is_started else None
        elif core and label and label not in rejected:
            rollout = core["rollout"] or {"generation": None}
            generation = history.generations.get(rollout["generation"])
            if not generation or generation.label != label or is_shadow != (rollout["state"] == "shadow"):
                yield f"{describe_command(event)} shows the rollout {core['rollout']}; expected that of {label}"
                label = None
            elif not is_shadow and sum(wave["tower_count"] for wave in rollout["waves"]) < len(tower_ids):
                yield f"{describe_command(event)} shows the waves {rollout['waves']}; expected the towers {tower_ids}"
            elif rollout["state"] == "held" and core["release"]["released"] > generation.number:
                yield f"{describe_command(event)}: generation {core['release']['released']} was released in a hold"
            elif rollout["state"] == "held" and not event["is_degraded"]:
                since_s = held_times_s.setdefault((generation.number, len(tower_ids)), event["time_s"])
                late_ids = [
                    key for key in tower_ids if history.find_arrival_s(key, generation.number) > event["time_s"]
                ]
                if late_ids and event["time_s"] > since_s + MAX_ARRIVAL_S:
                    yield f"{describe_command(event)}: {late_ids} do not run the held generation {generation.number}"
