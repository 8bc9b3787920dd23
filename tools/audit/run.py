"""Deploy a fleet on this machine, record random commands and faults under load, and check the record."""

import argparse
import sys
import time
from pathlib import Path

import check
from check_deltas import list_tips
from deployment import enter_namespaces
from driver import Driver
from fault_steps import FAULT_STEPS, upgrade_fleet
from fleet_steps import FLEET_STEPS
from history import History
from model_steps import MODEL_STEPS, query_core, resume_learning, run_random_steps
from rollout_steps import ROLLOUT_STEPS
from tower_steps import TOWER_STEPS

STEP_GROUPS = {"models": MODEL_STEPS, "fleet": FLEET_STEPS, "towers": TOWER_STEPS, "faults": FAULT_STEPS}
STEP_GROUPS["rollouts"] = ROLLOUT_STEPS


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="a new directory")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--duration-s", type=float, default=600, help="no step starts after this time")
    parser.add_argument("--steps", nargs="+", choices=STEP_GROUPS, default=list(STEP_GROUPS))
    parser.add_argument("--frequent", nargs="+", default=[], metavar="STEP", help="run these steps 5 times as often")
    parser.add_argument("--model-step-count", type=int, default=4, help="for each step of another group")
    parser.add_argument("--hubs", type=int, default=3)
    parser.add_argument("--towers", type=int, default=6, help="from 20 on, generations have a canary")
    parser.add_argument("--single-site", action="store_true")
    parser.add_argument("--rows-per-s", type=float, default=100, help="for each tower")
    parser.add_argument("--widths", default="64", help="of both models; with 256,256 or more, imports may be int8")
    parser.add_argument("--tower-budget-mbps", type=float, default=2.0)
    parser.add_argument("--executable", default="cellcascade")
    parser.add_argument("--old-executable", help="start with this release, and upgrade first")
    parser.add_argument("--timed", action="store_true", help="also check latencies, which needs 8 idle CPUs")
    return parser.parse_args()


def finish_learning(driver: Driver) -> None:
    """Stop the outcomes, and wait until no generation has been committed for four periods."""
    resume_learning(driver)
    driver.native_recorder.terminate()
    heads = []

    def is_idle() -> bool:
        time.sleep(5)
        heads.append(driver.read_status() and driver.get_release()["head"])
        return heads[-4:] == heads[-1:] * 4 and heads[-1] and not driver.status["core"]["queued_delta_count"]

    driver.wait_until("learning ends", is_idle, 400)
    driver.wait_for_fleet()
    query_core(driver)


def main() -> None:
    options = parse_options()
    enter_namespaces()
    driver = Driver(options)
    driver.deploy_fleet()
    try:
        if options.old_executable:
            upgrade_fleet(driver)
        end_s = time.monotonic() + options.duration_s
        while time.monotonic() < end_s:
            for name in driver.random.sample(options.steps, len(options.steps)):
                steps = STEP_GROUPS[name].copy()
                steps |= {step: 5 * weight for step, weight in steps.items() if step.__name__ in options.frequent}
                run_random_steps(driver, steps, options.model_step_count if name == "models" else 1)
        finish_learning(driver)
    except TimeoutError as error:
        driver.print_progress(error, driver.run_command("status")["output"])
        driver.record_event("wait_failed", description=str(error))
    record_directory = driver.directory / "record"
    for number in list_tips(History(record_directory)):
        output_directory = driver.operator_directory / "final" / str(number)
        driver.run_command("export", number, "--format=safetensors", "--output", output_directory)
    driver.stop_clients()
    driver.stop_nodes(driver.list_node_ids())
    sys.exit(check.check_record(record_directory, is_timed=options.timed))


if __name__ == "__main__":
    main()
