"""What other operators see and may do at each step of the regional rollout."""

import re

import pytest
from playwright.async_api import expect

from tests.core.dashboard.browser import save_screenshot, search_nodes
from tests.waves.regional_rollout import TOWER_IDS, train_pair

VIEWER, PUBLISHER = "--credentials=credentials/vera", "--credentials=credentials/paul"


def run_operator_commands(fleet, promoted, weak):
    """Use each role after the rollouts of the generations `promoted` and `weak`. Return a rollback's generation."""
    for operator_id, role in (("vera", "viewer"), ("paul", "publisher")):
        fleet.run_command("fleet", "add-operator", operator_id, "--role", role)
    nodes = fleet.run_command("status", "region=north", VIEWER)
    assert [tower["id"] for tower in nodes["towers"]] == TOWER_IDS["north"]
    (result,) = fleet.run_command("compare", str(promoted), str(weak), VIEWER)["types"]
    assert result["decision_type"] == "handoff" and result["changed_share"] < 0.5 and len(result["figures"]) == 6
    rows = {row["number"]: row for row in fleet.run_command("generations", "--limit=64", VIEWER)}
    assert all(rows[number]["comparison"]["reference"] < number for number in (promoted, weak))
    for arguments in (("rollback", VIEWER), ("pause", VIEWER), ("decisions", "west-0", PUBLISHER)):
        with pytest.raises(RuntimeError, match="permission denied"):
            fleet.run_command(*arguments)
    with pytest.raises(RuntimeError, match="log loss"):
        fleet.publish_pair(train_pair(4, is_inverted=True), "--label=inverted", PUBLISHER)
    number = fleet.run_command("rollback", PUBLISHER)["generation"]
    events = [event for event in fleet.read_events("operator_command") if event["operator"] in ("vera", "paul")]
    results = dict.fromkeys(f"{event['command']} {event['result']}" for event in events if event["result"] != "started")
    assert list(results) == [
        "rollback denied",
        "pause or resume denied",
        "decisions denied",
        "publish refused",
        "rollback succeeded",
    ]
    assert events[-1]["model_hash"] in {row["content_hash"] for row in fleet.run_command("generations", "--limit=64")}
    return number


async def check_dashboard(page, step, number):
    """`number` is the generation of the step."""
    title, waves, rows = page.locator("#rollout-title"), page.locator("#waves li"), page.locator("#history tbody tr")
    record = rows.filter(has=page.locator("td:first-child", has_text=re.compile(f"^{number}$")))
    match step:
        case "shadow":
            await expect(title).to_have_text(f"Generation {number} in a shadow run")
            await expect(waves).to_have_text(["region=west10 of 10 towers report"])
            await expect(page.locator("#shadow tbody")).to_contain_text(re.compile(r"handoff.*%.*\(\S+ to \S+\)"))
            await expect(page.locator("#labels")).to_have_text("region=east10region=north10region=west10")
            await expect(page.locator("#history")).to_contain_text("handoff against")
        case "held":
            await expect(title).to_have_text(f"Generation {number} held")
            await expect(waves).to_have_text(
                ["region=west10 towers · passed", "all other towers20 towers · waiting for promote"]
            )
            await expect(page.locator("#tiles")).to_contain_text("10 of 30 connected towers serve it")
            await expect(page.locator("#served-quality")).to_contain_text(f"Generation {number}, canary: accuracy")
            await waves.get_by_role("link").click()
            await expect(page.locator("#facts")).to_contain_text(f"Generations10 on {number}")
            await expect(page.locator("#facts")).to_contain_text(f"Tower model of generation {number}")
            await save_screenshot(page, "selector")
            await search_nodes(page, f"generation:{number}")
            await expect(page.locator("#detail-title")).to_contain_text(f"“generation:{number}”")
            await expect(page.locator("#towers tbody td:first-child")).to_have_text(TOWER_IDS["west"])
            await page.get_by_role("button", name="Close").click()
        case "promoted":
            await expect(page.locator("#rollout")).to_be_hidden()
            await expect(record).to_contain_text(re.compile(r"import.*healthy.*handoff against \d+"))
            await expect(rows.filter(has_text="shadow run on region=west")).to_contain_text("of actions changed")
        case "rejected":
            await expect(record).to_contain_text("rejectedin region=north")
        case _:
            assert step == "rolled_back"
            await expect(page.locator("#notices li")).to_contain_text(
                [f"as generation {number}.", "The core refused the import inverted by paul"]
            )
            await expect(rows.filter(has_text="publish of inverted by paul")).to_contain_text("refused")
    await save_screenshot(page, step)
