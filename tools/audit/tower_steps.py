"""Random steps of docs/restarts.md and docs/decision-log.md."""

import signal
import time
from datetime import UTC, datetime

from driver import Driver
from model_steps import MODEL_STEPS, publish_models, roll_back, run_random_steps

OVERLOAD_ROWS_PER_S = 30_000


def hand_over_tower(driver: Driver) -> None:
    """Replace a tower's process during a command. No fault is recorded, so every request needs its decision."""
    tower_id = driver.random.choice(driver.tower_ids[:3])
    step_count = driver.random.randrange(2) if driver.core_ids[0] in driver.processes else 0
    old, new = driver.processes[tower_id], driver.launch_node(tower_id, "--take-over")
    run_random_steps(driver, {roll_back: 2, publish_models: 1, query_decisions: 1}, step_count)
    while old.poll() is None and new.poll() is None:
        time.sleep(0.1)
    driver.print_progress(f"handover of {tower_id}: the old process has status {old.poll()}, and the new {new.poll()}")
    driver.record_event("handover_attempted", node=tower_id, has_succeeded=old.poll() == 0)
    if old.poll() == 0:
        driver.processes[tower_id] = new


def abandon_handover(driver: Driver) -> None:
    """Kill the new process while it starts. Only if it has committed does that count as a crash."""
    tower_id, start_ns = driver.random.choice(driver.tower_ids[:3]), time.monotonic_ns()
    new = driver.launch_node(tower_id, "--take-over")
    time.sleep(driver.random.uniform(0.5, 3))
    new.send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    if has_committed := driver.has_logged(tower_id, "handover_committed", start_ns):
        driver.record_event("fault_started", node=tower_id, kind="power_loss", monotonic_ns=start_ns)
    new.kill()
    new.wait()
    if has_committed:
        driver.processes.pop(tower_id).wait()
        driver.start_nodes([tower_id])
        driver.record_event("fault_ended", node=tower_id, kind="power_loss")
        driver.wait_for_towers([tower_id])


def overload_tower(driver: Driver) -> None:
    """Add a client that sends more rows than a tower with wide layers can compute, while a command runs."""
    tower_id = driver.random.choice(driver.tower_ids[:3])
    driver.start_fault(tower_id, "overload")
    load = f"{driver.get_path(tower_id, 'run')}/{tower_id}.sock={OVERLOAD_ROWS_PER_S}"
    options = [f"--output={driver.get_record_directory(tower_id)}", "--duration-s=6", "--frame-rows=64"]
    recorder = driver.start_recorder("record_decisions.py", load, *options)
    run_random_steps(driver, driver.random.choice([MODEL_STEPS, {hand_over_tower: 1}]), 1)
    query_decisions(driver, tower_id, max_age_s=4)
    recorder.wait()
    driver.end_fault(tower_id, "overload")


def query_decisions(driver: Driver, tower_id: str = "", max_age_s: float = 20) -> None:
    start_time = time.time() - driver.random.uniform(3, max_age_s)
    since, until = (datetime.fromtimestamp(start_time + offset_s, UTC).isoformat() for offset_s in (0, 2))
    words = [tower_id or driver.random.choice(driver.tower_ids[:3]), "--since", since, "--until", until, "--limit=2000"]
    words += [] if driver.options.old_executable else ["--replay"]
    driver.run_command("decisions", *words, start_ns=time.monotonic_ns() + int((start_time - time.time()) * 1e9))


TOWER_STEPS = {hand_over_tower: 4, abandon_handover: 1, overload_tower: 2, query_decisions: 3}
