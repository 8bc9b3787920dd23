"""Draws the members and the links of a scenario's tower groups."""

from random import Random

from cellcascade.errors import InputError
from cellcascade.lab.scenario.file import LinkConditions, Scenario, override_section
from cellcascade.lab.scenario.plan import select_nodes


def draw_groups(scenario: Scenario, tower_ids: list[str]) -> dict[str, list[str]]:
    groups: dict[str, list[str]] = {}
    for name, settings in scenario.groups.items():
        excluded = set(select_nodes(settings.exclude, tower_ids, groups))
        matches = [tower for tower in select_nodes(settings.towers, tower_ids, groups) if tower not in excluded]
        count = settings.count if settings.share is None else max(1, round(settings.share * len(tower_ids)))
        if count and count > len(matches):
            raise InputError(f"groups.{name} needs {count} towers, but only {len(matches)} towers match")
        groups[name] = Random(f"{scenario.seed}:{name}").sample(matches, count) if count else matches
    return groups


def draw_tower_links(scenario: Scenario, groups: dict[str, list[str]]) -> dict[str, LinkConditions]:
    """Apply each group's `link` to its towers. Where groups overlap, the keys of the later one apply."""
    links: dict[str, LinkConditions] = {}
    for name, settings in scenario.groups.items():
        random = Random(f"{scenario.seed}:{name}:link")
        for tower_id in groups[name] if settings.link else ():
            base = links.get(tower_id, scenario.network.tower)
            links[tower_id] = override_section(base, settings.resolve_link(random.uniform))
    return links
