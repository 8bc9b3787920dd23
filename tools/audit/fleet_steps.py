"""Random commands of docs/fleet-changes.md. They run without faults, unless a fault step calls them."""

import itertools
import re
import shutil
import time

from driver import Driver
from model_steps import resume_learning, try_revoked_credentials


def change_fleet(driver: Driver, *words: object) -> dict:
    """Run a `fleet` command, and repeat it if a fault has made it fail, as the manual says."""
    driver.has_outdated_images, results = True, []

    def has_succeeded() -> bool:
        results.append(driver.run_command("fleet", *words, expected_status=0))
        return results[-1]["status"] == 0

    driver.wait_until(f"fleet {words[0]} succeeds", has_succeeded)
    return results[-1]["output"]


def push_setting(driver: Driver) -> None:
    line = f"retained_generations = {driver.random.choice([4, 12, 32])}"
    driver.fleet_path.write_text(re.sub(r"retained_generations = \d+", line, driver.fleet_path.read_text()))
    change_fleet(driver, "push")


def pull_settings(driver: Driver) -> None:
    driver.run_command("fleet", "pull", expected_status=0)


def apply_inventory(driver: Driver) -> None:
    lines = ["id,hub,region,standby_hub"]
    for tower in driver.read_fleet()["towers"]:
        hub_id = driver.random.choice(driver.hub_ids) if driver.random.random() < 0.5 else tower["hub"]
        standby_id = driver.random.choice(["", *sorted({*driver.hub_ids} - {hub_id})])
        lines.append(f"{tower['id']},{hub_id},{driver.random.choice(['west', 'east'])},{standby_id}")
    (path := driver.create_path("inventory")).write_text("\n".join(lines) + "\n")
    change_fleet(driver, "apply", path, "--yes", "--push")


def move_towers(driver: Driver) -> None:
    tower = driver.random.choice(driver.read_fleet()["towers"])
    if other_ids := sorted({*driver.hub_ids} - {tower["hub"]}):
        words = ["rehome-tower", tower["id"], "--hub", driver.random.choice(other_ids)]
        change_fleet(driver, *driver.random.choice([words, ["move-hub", tower["hub"]]]), "--push")


def revoke_tower(driver: Driver) -> None:
    """Revoke a tower and renew it, or remove it and add it again."""
    tower_id = driver.random.choice(driver.tower_ids)
    is_removed = driver.random.random() < 0.5 and "watermark_directory" not in driver.get_tower(tower_id)
    driver.start_fault(tower_id, "revocation")
    change_fleet(driver, "remove-tower" if is_removed else "revoke", tower_id, "--push")
    driver.record_event("tower_revoked", node=tower_id)
    time.sleep(8)
    driver.record_event("tower_reinstated", node=tower_id)
    if is_removed:
        change_fleet(driver, "add-tower", tower_id, "--hub", driver.random.choice(driver.hub_ids))
        text, line = driver.fleet_path.read_text(), f'id = "{tower_id}"\n'
        driver.fleet_path.write_text(text.replace(line, f'{line}http_host = "{driver.hosts[tower_id]}"\n'))
        change_fleet(driver, "push")
        driver.damage_nodes([tower_id], driver.random.choice(["kill", "reboot", "wipe"]))
        driver.install_node(tower_id)
        driver.start_nodes([tower_id])
    else:
        change_fleet(driver, "renew", tower_id, "--push")
        driver.install_credentials(tower_id)
    driver.wait_for_fleet()
    driver.end_fault(tower_id, "revocation")


def revoke_operator(driver: Driver) -> None:
    """The revoked operator has only a copy of the credentials, and no `authority/`."""
    path = driver.create_path("operator")
    change_fleet(driver, "add-operator", path.name)
    shutil.copytree(driver.fleet_path.parent / "credentials" / path.name, path)
    driver.run_command("generations", "--credentials", path, expected_status=0)
    change_fleet(driver, "revoke", path.name, "--push")
    driver.revoked_credentials.append(path)
    try_revoked_credentials(driver)


def exceed_roles(driver: Driver) -> None:
    """Run commands that a viewer or a publisher may not run. The model steps run the permitted ones."""
    for role in sorted({"viewer", "publisher"} - driver.role_credentials.keys()):
        change_fleet(driver, "add-operator", role, "--role", role)
        driver.role_credentials[role] = driver.fleet_path.parent / "credentials" / role
    files = driver.operator_directory / "files"
    commands = [["decisions", "t1"], ["validation", "set", files / "rows.csv"], ["validation", "clear"]]
    commands += [["backup", driver.create_path("refused")], ["exclude", driver.hub_ids[0]]]
    commands += [["restore", path] for path in driver.backup_paths[-1:]]
    cases = [("publisher", words) for words in commands]
    commands += [["pause"], ["resume"], ["rollback"], ["promote"], ["pin", driver.get_release()["released"]]]
    commands.append(["publish", f"--hub={files}/pair1/hub.safetensors", "--skip-validation", "--skip-canary"])
    for role, words in driver.random.sample(cases + [("viewer", words) for words in commands], 5):
        driver.run_command(*words, "--credentials", driver.role_credentials[role], expected_status=2)
    driver.run_command("generations", "--credentials", driver.role_credentials["viewer"], expected_status=0)


def renew_certificates(driver: Driver) -> None:
    change_fleet(driver, "renew", *driver.random.sample(driver.list_node_ids(), 3), "--push")


def rotate_key(driver: Driver) -> None:
    kind = driver.random.choice(["ca", "signing-key"])
    shutil.copytree(driver.fleet_path.parent / "credentials" / "operator", path := driver.create_path("operator"))
    public_key = (path / "generation.pub").read_text().split()[-1]
    change_fleet(driver, "rotate", kind)
    driver.wait_until("the rotation ends", lambda: not change_fleet(driver, "push")["rotation_pending_ids"])
    if driver.random.random() < 0.7:
        change_fleet(driver, "retire-keys")
        if kind == "ca":
            driver.revoked_credentials.append(path)
        else:
            driver.record_event("keys_retired", public_key=public_key)


def replace_machine(driver: Driver) -> None:
    machine_id = driver.random.choice(driver.list_machine_ids())
    driver.damage_nodes([machine_id], "destroy")
    change_fleet(driver, "replace-machine", machine_id, "--host", driver.create_host(machine_id), "--push")
    start_empty_machines(driver, [machine_id])
    driver.wait_for_fleet()


def start_empty_machines(driver: Driver, machine_ids: list[str]) -> None:
    start_ns = time.monotonic_ns()
    for machine_id in machine_ids:
        driver.install_node(machine_id)
    driver.start_nodes(machine_ids)
    driver.wait_for_recovery(machine_ids, start_ns)


def add_hub(driver: Driver) -> None:
    """The new hub may have the ID of a retired one."""
    hub_id = next(f"h{index}" for index in itertools.count(1) if f"h{index}" not in driver.hub_ids)
    driver.damage_nodes(driver.hosts.keys() & driver.list_machine_ids(hub_id), "destroy")
    machine_ids, text = driver.list_machine_ids(hub_id), f'\n[[hubs]]\nid = "{hub_id}"\n'
    for machine_id in machine_ids:
        text += f'[[hubs.machines]]\nid = "{machine_id}"\nhost = "{driver.create_host(machine_id)}"\n'
        text += 'watermark_directory = "/watermark"\n'
    driver.fleet_path.write_text(driver.fleet_path.read_text() + text)
    driver.hub_ids.append(hub_id)
    change_fleet(driver, "split")
    change_fleet(driver, "renew", *machine_ids, "--push")
    start_empty_machines(driver, machine_ids)
    driver.save_images(machine_ids)
    driver.wait_for_fleet()


def replace_hub(driver: Driver) -> None:
    """Add a hub, and retire a running one. Its last deltas need a fold, so releases are resumed first."""
    hub_id = driver.random.choice(driver.hub_ids)
    add_hub(driver)
    resume_learning(driver)
    change_fleet(driver, "retire-hub", hub_id)
    driver.stop_nodes(driver.list_machine_ids(hub_id))
    driver.hub_ids.remove(hub_id)


FLEET_STEPS = {
    push_setting: 2,
    pull_settings: 0.5,
    apply_inventory: 2,
    move_towers: 2,
    revoke_tower: 2,
    revoke_operator: 1,
    exceed_roles: 2,
    renew_certificates: 0.5,
    rotate_key: 2,
    replace_machine: 0.5,
    replace_hub: 1.5,
}
