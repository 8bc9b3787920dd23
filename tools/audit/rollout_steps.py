"""Random steps of docs/rollouts.md. check_rollouts.py judges their results."""

import time

from driver import Driver
from fault_steps import FAULT_STEPS
from fleet_steps import FLEET_STEPS
from model_steps import promote_import, publish_models, run_random_steps
from tower_steps import TOWER_STEPS


def wait_for_wave(driver: Driver) -> None:
    """Wait until the last wave has a verdict. A pause stops its trial."""

    def is_decided() -> bool:
        core = (driver.read_status() or {}).get("core")
        return core and (core["paused"] or (core["rollout"] or {}).get("state") not in ("checking", "restarting"))

    driver.wait_until("the wave passes or fails", is_decided, 200)


def disturb_rollout(driver: Driver) -> None:
    """Start a rollout, and run a fault or a change of the fleet before each of its promotions."""
    driver.run_command("resume", expected_status=0)
    publish_models(driver, rollout_share=1)
    while driver.read_status() and driver.status["core"]["rollout"] and driver.random.random() < 0.85:
        if driver.random.random() < 0.6:
            wait_for_wave(driver)
        run_random_steps(driver, driver.random.choice([FAULT_STEPS, FAULT_STEPS, FLEET_STEPS, TOWER_STEPS]), 1)
        time.sleep(2)
        run_random_steps(driver, {promote_import: 1}, 1)


ROLLOUT_STEPS = {disturb_rollout: 1}
