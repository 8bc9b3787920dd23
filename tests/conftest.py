import math
import os
import sys

import pytest
from hypothesis import settings

from cellcascade.node import resolver
from tests.name_server import MockNameServer

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

settings.register_profile("seeded", derandomize=True, deadline=None, max_examples=60, database=None)
settings.load_profile("seeded")


@pytest.fixture(autouse=True)
def close_virtual_fleets():
    yield
    open_fleets = getattr(sys.modules.get("tests.link.virtual_link"), "open_fleets", [])
    while open_fleets:
        open_fleets.pop().close()


@pytest.fixture
def coarse_rows():
    """Gives the virtual generations of wide rows their coarse levels."""


@pytest.fixture(autouse=True)
def fix_virtual_row_sizes(request, monkeypatch):
    """Many tests fill a virtual link with wide rows, which therefore must not shrink."""
    if "cellcascade.lab.virtual.models" in sys.modules and "coarse_rows" not in request.fixturenames:
        monkeypatch.setattr("cellcascade.lab.virtual.models.MIN_COARSE_EXCHANGE_BYTES", math.inf)


@pytest.fixture
def name_server(monkeypatch):
    server = MockNameServer()
    monkeypatch.setattr("socket.getaddrinfo", server.get_address_info)
    resolver._cache.clear()
    yield server
    server.is_responding.set()
    resolver._cache.clear()
