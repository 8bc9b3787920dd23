"""The order in which a tower replaces its sessions after a restart of its whole hub, in virtual time."""

from cellcascade.lab.virtual.fleet import create_fleet


def test_tower_opens_one_session_at_once_and_the_others_later():
    faults = [{"kind": "kill", "targets": ["hub-0-*"], "at_s": 1, "duration_s": 3}]
    load = {"decisions_per_s": 5, "outcomes_per_s": 0}
    with create_fleet(phases=[{"duration_s": 7}], topology={"towers_per_hub": [12]}, faults=faults, load=load) as fleet:
        restart_s = fleet.clock.now_s + 4
        fleet.run_load()
        for tower_id in fleet.towers:
            sessions = [session for machine in fleet.machines.values() for session in machine.link.list_sessions()]
            first_s, second_s, third_s = sorted(item.created_s for item in sessions if item.tower_id == tower_id)
            assert first_s < restart_s + 1.3 and first_s + 0.1 < second_s and third_s < restart_s + 2.5
