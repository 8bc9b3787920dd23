"""The base class and the value constraints of TOML tables."""

import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any, TypeVar

import msgspec

from cellcascade.errors import InputError

Positive = Annotated[float, msgspec.Meta(gt=0, le=1e15)]
NonNegative = Annotated[float, msgspec.Meta(ge=0, le=1e15)]
Share = Annotated[float, msgspec.Meta(ge=0, le=1)]
Count = Annotated[int, msgspec.Meta(ge=1)]


class Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A TOML table. An unknown key is an error, so a misspelled setting is never ignored."""


SectionT = TypeVar("SectionT", bound=Section)


def load_toml(
    path: Path,
    section_type: type[SectionT],
    check_document: Callable[[dict[str, Any]], None] = lambda _: None,
    filter_text: Callable[[str], str] = str,
) -> SectionT:
    """Read and validate the file at `path`; raise InputError that names the file and the key."""
    try:
        document = tomllib.loads(filter_text(path.read_text(encoding="utf-8-sig")))
        check_document(document)
        return msgspec.convert(document, section_type, str_keys=True)
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except (tomllib.TOMLDecodeError, msgspec.ValidationError, UnicodeDecodeError, InputError) as error:
        raise InputError(f"{path}: {error}") from error
