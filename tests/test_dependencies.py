import re
import tomllib
from pathlib import Path

from packaging.requirements import Requirement
from packaging.version import Version

ROOT = Path(__file__).parent.parent
PROJECT = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]


def test_lowest_requirements_are_the_lower_bounds_of_the_project():
    pins = dict(re.findall(r"^(\S+)==(\S+)", (ROOT / "tests/lowest-requirements.txt").read_text(), re.MULTILINE))
    for requirement in map(Requirement, PROJECT["dependencies"]):
        (bound,) = (Version(item.version) for item in requirement.specifier if item.operator == ">=")
        assert Version(pins.get(requirement.name, "0")) == bound, f"{requirement}: run `make lock-lowest`"


def test_every_locked_dependency_has_a_wheel_for_arm_linux():
    packages = tomllib.loads((ROOT / "uv.lock").read_text())["package"]
    names = {Requirement(text).name for text in PROJECT["dependencies"]}
    for _ in packages:
        names |= {
            item["name"] for entry in packages if entry["name"] in names for item in entry.get("dependencies", ())
        }
    assert len(names) > len(PROJECT["dependencies"])
    for package in (entry for entry in packages if entry["name"] in names):
        urls = [wheel["url"] for wheel in package.get("wheels", ())]
        assert any(re.search(r"(none-any|manylinux[^-]*_aarch64)\.whl$", url) for url in urls), package["name"]
