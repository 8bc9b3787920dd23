"""Random faults of docs/guarantees.md, with commands during them and the repairs of docs/runbook.md after them."""

import contextlib
import shutil
import threading
import time

from driver import Driver
from fleet_steps import (
    add_hub,
    apply_inventory,
    change_fleet,
    move_towers,
    push_setting,
    rotate_key,
    start_empty_machines,
)
from model_steps import MODEL_STEPS, publish_models, roll_back, run_random_steps, try_revoked_credentials
from tower_steps import TOWER_STEPS, hand_over_tower

DISK_FAULTS = ["kill", "reboot", "wipe", "image"]


@contextlib.contextmanager
def degrade_fleet(driver: Driver):
    driver.is_degraded = True
    yield
    driver.wait_for_fleet()
    driver.is_degraded = False


def save_images(driver: Driver) -> None:
    driver.save_images(driver.list_node_ids())
    driver.has_outdated_images = False


def start_damaged_nodes(driver: Driver, node_ids: list[str], kind: str) -> None:
    """An image from before a change of members or keys runs for a while, and then gets the current files."""
    for node_id in node_ids if kind == "destroy" else ():
        driver.install_node(node_id)
    driver.start_nodes(node_ids)
    if kind == "image" and driver.has_outdated_images:
        time.sleep(8)
        reinstall_nodes(driver, node_ids)


def reinstall_nodes(driver: Driver, node_ids: list[str]) -> None:
    driver.stop_nodes(node_ids)
    for node_id in node_ids:
        driver.install_node(node_id)
    driver.start_nodes(node_ids)


def damage_towers(driver: Driver, kinds: list[str] = DISK_FAULTS) -> None:
    tower_ids, kind = driver.random.sample(driver.tower_ids, 2), driver.random.choice(kinds)
    driver.print_progress(kind, tower_ids)
    driver.damage_nodes(tower_ids, kind)
    start_damaged_nodes(driver, tower_ids, kind)


def damage_some_nodes(driver: Driver) -> None:
    """Damage one machine of some hubs and one core node at once, and two towers."""
    node_ids = [driver.random.choice(driver.list_machine_ids(hub_id)) for hub_id in driver.hub_ids]
    node_ids += [driver.random.choice(driver.core_ids)] if len(driver.core_ids) > 1 else []
    node_ids, kind = driver.random.sample(node_ids, (len(node_ids) + 1) // 2), driver.random.choice(DISK_FAULTS)
    with degrade_fleet(driver):
        driver.print_progress(kind, node_ids)
        driver.damage_nodes(node_ids, kind)
        damage_towers(driver)
        run_random_steps(driver, MODEL_STEPS, driver.random.randrange(3))
        start_ns = time.monotonic_ns()
        start_damaged_nodes(driver, node_ids, kind)
        driver.wait_for_recovery(node_ids if kind in ("wipe", "image") else [], start_ns)
        push_to_restored_core(driver, kind)


def push_to_restored_core(driver: Driver, kind: str) -> None:
    if kind in ("wipe", "image", "destroy") and driver.read_fleet().get("settings_version"):
        try_revoked_credentials(driver)
        driver.wait_until("a push succeeds", lambda: driver.run_command("fleet", "push")["status"] == 0, 300)


def lose_core(driver: Driver) -> None:
    """Restart all core nodes with their disks, with images or with none, directly after a command."""
    kind = driver.random.choice([*DISK_FAULTS, "image", "destroy"])
    run_random_steps(driver, MODEL_STEPS, 1)
    driver.print_progress(kind, driver.core_ids)
    start_ns = driver.record_event("core_lost", kind=kind)["monotonic_ns"]
    driver.damage_nodes(driver.core_ids, kind)
    if driver.random.random() < 0.4:
        damage_towers(driver, ["reboot"])
    start_damaged_nodes(driver, driver.core_ids, kind)
    push_to_restored_core(driver, kind)
    if kind in ("wipe", "destroy") and driver.backup_paths:
        path = driver.backup_paths[-1]
        driver.wait_until("restore succeeds", lambda: driver.run_command("restore", path)["status"] == 0)
    driver.wait_until("the core commits", driver.read_status)
    driver.wait_for_recovery(driver.core_ids if kind != "kill" else [], start_ns)
    if "commands_lost" in str(driver.status["problems"]):
        driver.print_progress(driver.status["problems"])
        driver.run_command("validation", "clear")


def lose_core_alone(driver: Driver) -> None:
    with degrade_fleet(driver):
        lose_core(driver)


def exclude_hubs(driver: Driver) -> None:
    """Confirm commands without one hub, and then recover an empty or restored core from only that hub."""
    kept_id, *other_ids = driver.random.sample(driver.hub_ids, len(driver.hub_ids))
    with degrade_fleet(driver):
        with driver.partition_nodes(driver.list_machine_ids(kept_id), driver.core_ids):
            run_random_steps(driver, MODEL_STEPS, 3)
            driver.damage_nodes(driver.core_ids, kind := driver.random.choice(["wipe", "image"]))
        driver.record_event("core_lost", kind=kind)
        driver.is_forced = True
        with driver.partition_nodes(driver.list_machine_ids(*other_ids), driver.core_ids):
            start_damaged_nodes(driver, driver.core_ids, kind)
            push_to_restored_core(driver, kind)
            driver.wait_until("exclude succeeds", lambda: driver.run_command("exclude", *other_ids)["status"] == 0)
            driver.wait_until("the core commits", driver.read_status)
            run_random_steps(driver, MODEL_STEPS, driver.random.randrange(3))
        driver.wait_for_fleet()
        time.sleep(20)
        driver.is_forced = False


def lose_power(driver: Driver) -> None:
    with degrade_fleet(driver):
        driver.damage_nodes(node_ids := driver.list_node_ids(), "reboot")
        for node_id in driver.random.sample(node_ids, len(node_ids)):
            driver.start_nodes([node_id])
            time.sleep(driver.random.uniform(0, 0.6))


def restart_nodes(driver: Driver) -> None:
    with degrade_fleet(driver):
        for node_id in driver.random.sample(driver.list_node_ids(), 4):
            driver.stop_nodes([node_id], "terminate")
            driver.start_nodes([node_id])
            time.sleep(3)


def isolate_core_site(driver: Driver) -> None:
    if len(driver.core_ids) == 1:
        return
    leader_ids = [driver.status["core"]["leader_id"]]
    peer_ids = driver.random.choice([driver.core_ids, driver.list_machine_ids(), driver.list_node_ids()])
    partition = driver.partition_nodes(leader_ids, peer_ids, is_one_way=driver.random.random() < 0.3)
    with degrade_fleet(driver), driver.random.choice([partition, driver.pause_nodes(leader_ids)]):
        run_random_steps(driver, MODEL_STEPS, 2)


def lose_hub_site(driver: Driver) -> None:
    """Lose a hub, and while it is away possibly a core site, the whole core, and the memory or the disks of towers."""
    random, hub_id = driver.random, driver.random.choice(driver.hub_ids)
    kind = random.choice(["kill", "reboot", "partition", "one_way", "uplink", "pause", "image", "destroy", "destroy"])
    machine_ids, has_quorum = driver.list_machine_ids(hub_id), len(driver.hub_ids) > 2
    keeps_disks = kind not in ("image", "destroy")
    if not keeps_disks and random.random() < 0.6:  # The hub then has unfolded deltas, perhaps of replaced lineages.
        driver.run_command("pause", expected_status=0)
        time.sleep(6)
        run_random_steps(driver, {publish_models: 2, roll_back: 2, move_towers: 1, rotate_key: 1}, random.randrange(3))
    driver.print_progress(kind, hub_id)
    with degrade_fleet(driver), contextlib.ExitStack() as faults:
        if kind in ("partition", "one_way", "uplink"):
            peer_ids = driver.core_ids if kind == "uplink" else driver.list_node_ids()
            faults.enter_context(driver.partition_nodes(machine_ids, peer_ids, is_one_way=kind == "one_way"))
        elif kind == "pause":
            faults.enter_context(driver.pause_nodes(machine_ids))
        else:
            driver.damage_nodes(machine_ids, kind)
        if len(driver.core_ids) > 1 and (loses_site := random.random() < 0.4):
            driver.damage_nodes(site_ids := [driver.status["core"]["leader_id"]], "reboot")
        else:
            loses_site = False
        if len(driver.hub_ids) > 1:
            time.sleep(1)
            driver.record_event("service_expected", name=f"{kind} of {hub_id}", duration_s=5)
            time.sleep(5)
            run_random_steps(driver, MODEL_STEPS | TOWER_STEPS, random.randrange(4))
            damage_towers(driver, DISK_FAULTS if keeps_disks and not driver.has_outdated_images else ["reboot"])
        if loses_site:
            driver.start_nodes(site_ids)
        elif has_quorum and random.random() < 0.3:
            lose_core(driver)
        if len(driver.hub_ids) > 1 and kind != "uplink":
            driver.wait_until("the core commits", driver.read_status)
            driver.wait_for_towers(driver.tower_ids)
            if (action := random.random()) < 0.2:
                change_fleet(driver, "move-hub", hub_id, "--push")
            elif action < 0.3:
                push_setting(driver)
            elif action < 0.55 and kind == "destroy":
                hosts = [f"--host={driver.create_host(machine_id)}" for machine_id in machine_ids]
                driver.has_outdated_images = True  # A tower with an open move to that hub cannot confirm the push yet.
                driver.run_command("fleet", "move-hub", hub_id, *hosts, "--push")
            elif action < 0.8 and kind == "destroy" and has_quorum:
                change_fleet(driver, "retire-hub", hub_id, "--destroyed")
                driver.hub_ids.remove(hub_id)
                add_hub(driver)
                return
        if kind == "destroy":
            start_empty_machines(driver, machine_ids)
        elif kind in DISK_FAULTS:
            start_ns = time.monotonic_ns()
            start_damaged_nodes(driver, machine_ids, kind)
            driver.wait_for_recovery(machine_ids if kind == "image" else [], start_ns)
    time.sleep(0 if keeps_disks else 8)  # Until the towers have offered their deltas again, they have the only copies.


def lose_towers(driver: Driver) -> None:
    """Move towers and release generations while two towers are away. They must return without any help."""
    tower_ids, kind = driver.random.sample(driver.tower_ids, 2), driver.random.choice(["partition", "reboot", "wipe"])
    driver.print_progress(kind, tower_ids)
    with degrade_fleet(driver), driver.partition_nodes(tower_ids, driver.list_machine_ids()):
        time.sleep(driver.random.choice([0, 12]))
        run_random_steps(driver, {apply_inventory: 1, move_towers: 1}, driver.random.randint(1, 2))
        run_random_steps(driver, MODEL_STEPS, 2)
        if kind != "partition":
            driver.damage_nodes(tower_ids, kind)
            driver.start_nodes(tower_ids)


def restore_towers_offline(driver: Driver) -> None:
    """Restore all towers after a rollback, perhaps through a standby and after moves, while they reach few nodes."""
    random, hub_id = driver.random, driver.random.choice(driver.hub_ids)
    image_ns = time.monotonic_ns()
    save_images(driver)
    run_random_steps(driver, {apply_inventory: 1, move_towers: 1}, random.randrange(2))
    with degrade_fleet(driver):
        with driver.partition_nodes(driver.list_machine_ids(hub_id), driver.list_node_ids()):
            driver.run_command("rollback", "--to", driver.get_release()["rollback_target"] or 1)
            time.sleep(8)
            driver.damage_nodes(driver.tower_ids, "image")
            driver.damage_nodes(driver.core_ids, kind := random.choice(["kill", "reboot", "image"]))
        driver.record_event("core_lost", kind=kind)
        restored_ids = random.choice(
            [[], driver.list_machine_ids(random.choice(driver.hub_ids))[: random.randint(1, 3)]]
        )
        driver.print_progress(kind, driver.core_ids, "image", restored_ids)
        driver.damage_nodes(restored_ids, "image")
        driver.record_event("towers_restored", machine_ids=restored_ids, image_ns=image_ns)
        driver.start_nodes(restored_ids + driver.tower_ids)
        other_ids = driver.list_machine_ids(random.choice(driver.hub_ids))
        with driver.partition_nodes(other_ids, driver.list_node_ids()):
            time.sleep(6)
            hand_over_tower(driver)
            driver.start_nodes(driver.core_ids)
            time.sleep(10)
        push_to_restored_core(driver, kind)
        if driver.has_outdated_images:
            reinstall_nodes(driver, driver.tower_ids)


def disturb_command(driver: Driver) -> None:
    """Interrupt a command, or restart the leading site or a hub while it runs."""
    random, delay_s = driver.random, driver.random.uniform(0.8, driver.random.choice([2, 6, 25]))
    node_ids = random.choice([[driver.status["core"]["leader_id"]], driver.list_machine_ids(driver.hub_ids[0])])
    steps = random.choice([MODEL_STEPS, dict.fromkeys([apply_inventory, move_towers, rotate_key, push_setting], 1)])
    timer = threading.Timer(delay_s, driver.damage_nodes, (node_ids, "kill"))
    restart_timer = threading.Timer(delay_s + random.uniform(2, 15), driver.start_nodes, (node_ids,))
    with degrade_fleet(driver):
        if random.random() < 0.5:
            driver.interrupt_s = delay_s
            return run_random_steps(driver, steps, 1)
        driver.print_progress("kill", node_ids, f"in {delay_s:.1f} s")
        timer.start()
        restart_timer.start()
        run_random_steps(driver, steps, 2)
        return restart_timer.join()


def upgrade_fleet(driver: Driver) -> None:
    """Follow docs/upgrade.md, with a reboot, a hub outage or a rollback after some of the nodes."""
    random, old_executable = driver.random, driver.executable
    driver.executables = dict.fromkeys(driver.list_node_ids(), old_executable)
    run_random_steps(driver, MODEL_STEPS, 12)
    while driver.run_command("pause", expected_status=0) and driver.read_status()["core"]["release"]["canary"]:
        driver.run_command("resume", expected_status=0)
    driver.wait_for_fleet()
    retained_numbers = [row["number"] for row in driver.run_command("generations")["output"] if row["retained"]]
    shutil.copy(driver.fleet_path, old_fleet_path := driver.fleet_path.with_name("old-fleet.toml"))
    driver.executable = driver.options.executable
    change_fleet(driver, "migrate")
    driver.executable = old_executable
    edge_ids = driver.list_machine_ids() + driver.tower_ids
    with degrade_fleet(driver):
        for node_id in random.sample(edge_ids, len(edge_ids)) + driver.core_ids[::-1]:
            driver.print_progress("upgrade", node_id)
            driver.stop_nodes([node_id], "terminate")
            driver.install_node(node_id)
            driver.executables[node_id], start_ns = driver.options.executable, time.monotonic_ns()
            driver.start_nodes([node_id])
            event = {"c": "node_started", "h": "generation_loaded", "t": "generation_activated"}[node_id[0]]
            driver.wait_until(f"{node_id} logs {event}", lambda: driver.has_logged(node_id, event, start_ns))  # noqa: B023
            time.sleep(10 if node_id in driver.core_ids else 0)
            if node_id != driver.core_ids[0] and random.random() < 0.3:
                driver.run_command("rollback", "--fleet", old_fleet_path, "--to", random.choice(retained_numbers))
            if random.random() < 0.35:
                hub_machine_ids = driver.list_machine_ids(random.choice(driver.hub_ids))
                node_ids = random.choice(
                    [hub_machine_ids, [random.choice(driver.core_ids)], random.sample(edge_ids, 2)]
                )
                driver.print_progress("reboot", node_ids)
                driver.damage_nodes(node_ids, "reboot")
                time.sleep(random.uniform(0, 8))
                driver.start_nodes(node_ids)
                time.sleep(8)
        driver.executable = driver.options.executable
    driver.run_command("resume", expected_status=0)
    change_fleet(driver, "push")
    save_images(driver)


FAULT_STEPS = {
    lose_hub_site: 6,
    lose_core_alone: 3,
    damage_some_nodes: 2,
    disturb_command: 5,
    restore_towers_offline: 2.5,
    lose_towers: 2,
    exclude_hubs: 2,
    isolate_core_site: 1,
    lose_power: 0.5,
    restart_nodes: 0.5,
    save_images: 1.5,
}
