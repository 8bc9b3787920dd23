"""Every relative link in the Markdown files has a target, and the journal's indexes list every entry."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parent.parent
PAGE_PATHS = [
    *ROOT.glob("*.md"),
    *(path for name in ("docs", "journal", "tools") for path in (ROOT / name).rglob("*.md")),
]


def read_prose(path: Path) -> str:
    return re.sub(r"^```.*?^```", "", path.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_links(path: Path) -> list[str]:
    return re.findall(r"\]\((?!https?:)([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", read_prose(path)))


def list_anchors(path: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(path), flags=re.MULTILINE)
    return [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings]


def has_target(path: Path, link: str) -> bool:
    name, _, anchor = link.partition("#")
    target = path.parent / name if name else path
    return target.exists() and (not anchor or anchor in list_anchors(target))


def test_relative_links_have_targets():
    links = [(path, link) for path in PAGE_PATHS for link in list_links(path)]
    assert len(links) > 500
    assert [f"{path.relative_to(ROOT)}: {link}" for path, link in links if not has_target(path, link)] == []


@pytest.mark.parametrize("directory", ["journal", "journal/bugs"])
def test_index_lists_every_entry(directory):
    names = {path.name for path in (ROOT / directory).glob("*.md")} - {"README.md"}
    assert names - set(list_links(ROOT / directory / "README.md")) == set()
