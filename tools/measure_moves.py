"""Times `fleet apply` for the move of 150 towers in a fleet of 9,000, with default settings.

    python -m tools.measure_moves OUTPUT_DIRECTORY

The core, the four hubs that take part and six of the towers are daemons. The other nodes are only listed, and
their hubs are excluded, because a move needs a write quorum.
"""

import sys
import time
from functools import partial
from pathlib import Path

from cellcascade.config.fleet import load_fleet
from tests.local_fleet import LocalFleet
from tests.waiting import block_until

TOWER_IDS_BY_HUB = {f"hub-{hub}": [f"t-{hub}-{index}" for index in range(150)] for hub in range(60)}
RUNNING_TOWER_IDS = TOWER_IDS_BY_HUB["hub-0"][:6]
RUNNING_HUB_COUNT = 4
RUNNING_MACHINE_IDS = [f"hub-{hub}-{name}" for hub in range(RUNNING_HUB_COUNT) for name in "abc"]


def has_confirmed_version(fleet: LocalFleet, version: int) -> bool:
    return all(fleet.read_events("settings_confirmed", key)[-1]["version"] == version for key in RUNNING_TOWER_IDS)


def main(directory: Path) -> None:
    with LocalFleet(directory / "fleet") as fleet:
        fleet.initialize(["core"], TOWER_IDS_BY_HUB, {})
        nodes = fleet.list_nodes()
        fleet.list_nodes = lambda: nodes  # Parsing the fleet file for each node would take minutes.
        for node_id in ("core", *RUNNING_MACHINE_IDS, *RUNNING_TOWER_IDS):
            fleet.start_node(node_id)
        block_until(lambda: fleet.run_command("status")["fleet"]["towers"]["connected_count"] == 6, 120)
        fleet.run_command("exclude", *list(TOWER_IDS_BY_HUB)[RUNNING_HUB_COUNT:])
        models = fleet.run_command("train", "--simulated", "--steps=300", "--hub-widths=32", "--output=models")
        fleet.run_command("publish", "--tower", models["tower"], "--hub", models["hub"])
        settings = load_fleet(fleet.directory / "fleet.toml")
        home_ids = {tower.id: tower.hub for tower in settings.towers}
        moved_ids = home_ids | {key: settings.standby_hub_ids[key] for key in TOWER_IDS_BY_HUB["hub-0"]}
        for hub_ids in (moved_ids, home_ids, moved_ids):
            (path := directory / "towers.csv").write_text("\n".join(map(",".join, [("id", "hub"), *hub_ids.items()])))
            start_s = time.time()
            result = fleet.run_command("fleet", "apply", path, "--yes", "--push")
            total_s = time.time() - start_s
            moved_s = max(
                next(event for event in fleet.read_events("settings_confirmed", key) if event["time"] > start_s)["time"]
                for key in RUNNING_TOWER_IDS
            )
            print(
                f"last tower moved after {moved_s - start_s:.1f} s, command finished after {total_s:.1f} s, "
                f"{result['confirmed_count']} nodes confirmed",
                flush=True,
            )
            block_until(partial(has_confirmed_version, fleet, result["version"] + 1), 120)


if __name__ == "__main__":
    main(Path(sys.argv[1]).absolute())
