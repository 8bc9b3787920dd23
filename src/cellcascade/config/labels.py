"""Tower labels, and the selectors that choose towers by them."""

import fnmatch
import re
from collections.abc import Sequence

from cellcascade.config.fleet import Tower
from cellcascade.errors import InputError

MAX_SELECTOR_LENGTH = 512
MAX_NAMED_COUNT = 10
_TERM = re.compile(r"(?:([^=]*?)\s*(!?=)\s*)?([^=]+)", re.DOTALL)


def get_labels(tower: Tower) -> dict[str, str]:
    return {"id": tower.id, "hub": tower.hub, **tower.labels}


def select_towers(towers: Sequence[Tower], selector: str, *, is_strict: bool = True) -> list[Tower]:
    """Return the towers that meet every condition of `selector`, such as `region=west,east,tier!=gold`.

    If `is_strict`, raise InputError for a label or a value that no tower has, because it is probably misspelled.
    """
    selected, labels = list(towers), {tower.id: get_labels(tower) for tower in towers}
    for name, is_negated, patterns in _parse_selector(selector):
        values = {key: item[name].casefold() for key, item in labels.items() if name in item}
        known, matched = set(values.values()), set[str]()
        if is_strict and not known:
            names = sorted({name for item in labels.values() for name in item})
            raise InputError(f"no tower has the label {name!r}; the labels are {_format_names(names)}")
        for pattern in patterns:
            escaped = re.sub(r"[?\[]", r"[\g<0>]", pattern)
            matches = fnmatch.filter(known, escaped) if "*" in pattern else known & {pattern}
            if is_strict and not matches:
                raise InputError(f"no tower has {name}={pattern}; the values are {_format_names(sorted(known))}")
            matched.update(matches)
        selected = [tower for tower in selected if (values.get(tower.id) in matched) != is_negated]
    return selected


def _parse_selector(selector: str) -> list[tuple[str, bool, list[str]]]:
    """Return each condition's label, whether it is negated, and its values."""
    if len(selector) > MAX_SELECTOR_LENGTH:
        raise InputError(f"the selector has {len(selector)} characters; the limit is {MAX_SELECTOR_LENGTH}")
    conditions: list[tuple[str, bool, list[str]]] = []
    for term in selector.casefold().split(","):
        if not (match := _TERM.fullmatch(term.strip())) or not (match[1] if match[2] else conditions):
            raise InputError(f"the selector is {selector!r}; expected LABEL=VALUE or LABEL!=VALUE, such as region=west")
        if match[2]:
            conditions.append((match[1], match[2] == "!=", []))
        conditions[-1][2].append(match[3])
    return conditions


def _format_names(names: Sequence[str]) -> str:
    return ", ".join(names[:MAX_NAMED_COUNT]) + (", ..." if len(names) > MAX_NAMED_COUNT else "")
