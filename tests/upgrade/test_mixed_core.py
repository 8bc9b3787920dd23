"""A core of which one site is upgraded, and the other runs 0.3.0."""

from typing import Literal

import msgspec
import pytest

from cellcascade.core.store.state import CoreState
from cellcascade.core.store.state_codec import encode_state
from cellcascade.core.store.verdicts import derive_verdicts


class ReleasedState(msgspec.Struct):
    """The check that 0.3.0 applies to each committed state. Its site exits if the check fails."""

    format_version: Literal[1, 2, 3]


@pytest.mark.xfail(
    strict=True, raises=msgspec.ValidationError, reason="a 0.3.0 leader would drop the fields of version 4"
)
def test_a_site_of_the_previous_release_reads_the_commit_of_an_upgraded_one():
    committed = derive_verdicts(CoreState(format_version=3, paused=True), {})
    assert msgspec.msgpack.decode(encode_state(committed), type=ReleasedState).format_version == 3
