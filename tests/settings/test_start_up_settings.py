"""Every setting reaches a running node, or makes it report `restart_required`."""

import msgspec
import pytest
from msgspec.structs import replace

from cellcascade.admin.deployment import create_deployment
from cellcascade.config.section import Section
from cellcascade.link.identity.credentials import load_credentials
from cellcascade.node.context import NodeContext
from cellcascade.node.log import EventLog
from cellcascade.settings.store import SettingsStore
from tests.settings.settings_fleet import build_fleet

FLEET = build_fleet(trial_s=30)


def list_changed_fleets():
    for section_name, section in msgspec.structs.asdict(FLEET).items():
        for name, value in msgspec.structs.asdict(section).items() if isinstance(section, Section) else ():
            other = not value if isinstance(value, bool) else "cpu" if isinstance(value, str) else (value or 0) + 1
            yield f"{section_name}.{name}", replace(FLEET, **{section_name: replace(section, **{name: other})})


@pytest.mark.parametrize(
    ("node_id", "expected_names"),
    [
        ("fixed", {"links.budget_per_direction", "links.mtu_bytes"}),
        ("east-a", {"workers.gpu_device"}),
        (FLEET.site_ids[0], set()),
    ],
)
def test_only_the_settings_that_are_read_at_start_up_require_a_restart(tmp_path, node_id, expected_names):
    create_deployment(tmp_path, FLEET)
    context, names = NodeContext(node_id, FLEET, None, EventLog(node_id, lambda _: None)), set()
    store = SettingsStore(context, load_credentials(tmp_path / "credentials" / node_id), lambda fleet: None)
    for name, fleet in list_changed_fleets():
        store.handle_fleet_file(fleet)
        assert context.fleet == fleet
        if "restart_required" in context.conditions:
            assert name in context.conditions["restart_required"]
            names.add(name)
    assert names == expected_names
