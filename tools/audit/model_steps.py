"""Random commands of docs/releases.md and docs/models.md. check_commands.py judges their results."""

import json
import time

from driver import PAIR_COUNT, Driver
from workload import CLASS_COUNT, DECISION_TYPES, ROLES


def choose_generation(driver: Driver) -> int:
    numbers = sorted(row["generation"] for row in driver.status["core"]["history"])
    return driver.random.choice(numbers[-driver.random.choice([3, 8, 64]) :] + driver.get_release()["pinned"])


def choose_operator(driver: Driver) -> list:
    """Return the options for a command that a publisher may run."""
    path = driver.role_credentials.get("publisher")
    return ["--credentials", path] if path and not driver.is_degraded and driver.random.random() < 0.5 else []


def choose_towers(driver: Driver) -> tuple[str, list[str]]:
    """Return a selector and its towers. During a fault, the core may have other labels than the fleet file."""
    label = "id" if driver.is_degraded else driver.random.choice(["id", "hub", "region"])
    values = {tower["id"]: (tower | tower.get("labels", {})).get(label) for tower in driver.read_fleet()["towers"]}
    if not (candidates := sorted(filter(None, set(values.values())))):
        return choose_towers(driver)
    chosen = driver.random.sample(candidates, min(len(candidates), 2 if label == "id" else 1))
    is_negated = driver.random.random() < 0.15
    selector = f"{label}{'!=' if is_negated else '='}{','.join(chosen)}"
    return selector, [key for key, value in values.items() if (value in chosen) != is_negated]


def publish_models(driver: Driver, rollout_share: float = 0.25) -> None:
    """Publish both models, one, some decision types or only action costs, from trained files or from an export."""
    random, files = driver.random, driver.operator_directory / "files"
    roles = random.choice([ROLES, ROLES, ROLES, ["tower"], ["hub"], ["hub"], []])
    if is_old := not driver.is_upgraded():
        roles = ROLES
    if driver.exports and random.random() < 0.5 and not is_old:
        export = random.choice(driver.exports[-3:])
        source, paths = export["generation"], {role: export[role] for role in ROLES}
    else:
        source = f"pair{random.choice([0, 0, 1, 1, PAIR_COUNT - 1])}"
        paths = {role: f"{files}/{source}/{role}.safetensors" for role in ROLES}
    words, sources, costs = [], {}, None
    is_typed = random.random() < 0.45 and not is_old and (isinstance(source, str) or paths["hub"].endswith(".onnx"))
    names = random.choice([DECISION_TYPES[:1], DECISION_TYPES[1:], DECISION_TYPES]) if is_typed else DECISION_TYPES
    for role in roles:
        sources |= {f"{role} {name}": source for name in names}
        for name in names if is_typed else [None]:
            path = f"{files}/{source}/{role}_{name}.onnx" if name and isinstance(source, str) else paths[role]
            words += [f"--{role}", f"{name}={path}" if name else path]
    if not roles or random.random() < 0.1:
        weights = [random.choice([1, 2, 3]) for _ in range(CLASS_COUNT)]
        costs = [
            [0 if action == label else cost for action in range(CLASS_COUNT)] for label, cost in enumerate(weights)
        ]
        (path := driver.create_path("schema")).write_text(f"[outputs.handoff]\naction_costs = {costs}\n")
        words += ["--schema", path]
    shares = {"--skip-canary": 0.35, "--skip-validation": 0.5, "--allow-stale-export": 0 if is_old else 0.15}
    shares[f"--calibration-rows={files}/rows.csv"] = 0.4
    tower_ids = None
    if not is_old and random.random() < rollout_share:
        selector, tower_ids = choose_towers(driver)
        shares |= {"--skip-canary": 0, "--skip-validation": 0.9}
        words += [*random.choice(["--canary", "--shadow", "--hold --canary", "--hold --canary"]).split(), selector]
    words += [option for option, share in shares.items() if random.random() < share]
    precisions = ["float32", *2 * ["int8"] * ("," in driver.options.widths)]
    words += [f"--{role}-precision={random.choice(precisions)}" for role in roles]
    label = driver.create_path("import").name
    words += [] if is_old else ["--label", label, *choose_operator(driver)]
    driver.run_command("publish", *words, sources=sources, costs=costs, label=label, tower_ids=tower_ids)


def promote_import(driver: Driver) -> None:
    """Promote a rollout or end a shadow run. Without either, the core must refuse the command."""
    if not (rollout := driver.status["core"].get("rollout")) and (
        driver.random.random() < 0.8 or not driver.is_upgraded()
    ):
        return
    if rollout and rollout["state"] == "shadow" and driver.random.random() < 0.3:
        driver.run_command("rollback", "--shadow")
    elif driver.random.random() < 0.5:
        selector, tower_ids = choose_towers(driver)
        driver.run_command("promote", selector, *choose_operator(driver), tower_ids=tower_ids)
    else:
        driver.run_command("promote", *choose_operator(driver), tower_ids=driver.tower_ids)


def resume_learning(driver: Driver) -> None:
    """End a pause and a hold, each of which stops the folds."""
    driver.run_command("resume", expected_status=0)
    while driver.read_status() and (driver.status["core"]["rollout"] or {}).get("is_held"):
        driver.run_command("promote", tower_ids=driver.tower_ids)


def export_models(driver: Driver) -> None:
    words = [choose_generation(driver)] if driver.random.random() < 0.3 else []
    words += ["--format", driver.random.choice(["onnx", "safetensors"]), "--output", driver.create_path("export")]
    result = driver.run_command("export", *words, expected_status=0 if words[0] == "--format" else None)
    if result["status"] == 0 and driver.is_upgraded():  # An export of 0.4.3 names no generation.
        driver.exports.append(result["output"])


def roll_back(driver: Driver) -> None:
    words = driver.random.choice([[], ["--to", choose_generation(driver)]])
    driver.run_command("rollback", *choose_operator(driver), *words)


def change_pin(driver: Driver) -> None:
    if (pinned := driver.get_release()["pinned"]) and driver.random.random() < 0.3 + len(pinned) / 16:
        driver.run_command("unpin", driver.random.choice(pinned), expected_status=0)
    else:
        driver.run_command("pin", choose_generation(driver))


def change_pause(driver: Driver) -> None:
    name = "pause" if driver.random.random() < (0.1 if driver.status["core"]["paused"] else 0.4) else "resume"
    driver.run_command(name, expected_status=0)


def change_validation(driver: Driver) -> None:
    words = driver.random.choice([["clear"], ["clear"], ["set", driver.operator_directory / "files" / "rows.csv"]])
    driver.run_command("validation", *words, expected_status=0 if words[0] == "set" else None)


def back_up_core(driver: Driver) -> None:
    if driver.run_command("backup", path := driver.create_path("backup"))["output"]:
        driver.backup_paths.append(path)


def restore_backup(driver: Driver) -> None:
    if driver.backup_paths:
        driver.run_command("restore", driver.random.choice(driver.backup_paths), expected_status=0)


def query_core(driver: Driver) -> None:
    driver.run_command("generations", "--limit=256", expected_status=0)
    tower_id = driver.random.choice(driver.tower_ids)
    lines = (driver.get_record_directory(tower_id) / f"{tower_id}.jsonl").read_text().splitlines()
    if delta_ids := [json.loads(line)["delta_id"] for line in lines if '"delta_sealed"' in line]:
        for delta_id in (delta_ids[-1], driver.random.choice(delta_ids)):
            driver.run_command("delta", "show", delta_id, expected_status=0)
    if driver.is_upgraded():
        driver.run_command("samples", "export", driver.create_path("samples"))
    try_revoked_credentials(driver)


def try_revoked_credentials(driver: Driver) -> None:
    for path in driver.revoked_credentials[-2:]:
        output_path = driver.create_path("refused")
        commands = [["status"], ["decisions", "t1"], ["samples", "export", output_path], ["backup", output_path]]
        commands += [["export", "--output", output_path], ["pause"], ["rollback"]]
        driver.run_command(*driver.random.choice(commands), "--credentials", path, expected_status=2)


def wait_for_learning(driver: Driver) -> None:
    time.sleep(driver.random.uniform(3, 10))


MODEL_STEPS = {
    publish_models: 8,
    promote_import: 5,
    export_models: 3,
    roll_back: 4,
    change_pin: 3,
    change_pause: 3,
    change_validation: 1,
    back_up_core: 1.5,
    restore_backup: 1.5,
    query_core: 1.5,
    wait_for_learning: 5,
}
"""Each step with its relative frequency."""


def run_random_steps(driver: Driver, steps: dict, count: int) -> None:
    for step in driver.random.choices(list(steps), list(steps.values()), k=count):
        driver.print_progress(step.__name__)
        step(driver)
        driver.interrupt_s = None
        driver.read_status()
