"""An operator's calls to a saturated core site, with all times divided by 100."""

import asyncio
from types import SimpleNamespace

import pytest

from cellcascade.admin import core_client
from cellcascade.link.rpc import UnreachableError

TIME_SCALE = 0.01


@pytest.mark.parametrize(
    "response_time_s",
    [
        2,
        pytest.param(
            5, marks=pytest.mark.xfail(strict=True, raises=UnreachableError, reason="every attempt times out after 3 s")
        ),
    ],
)
def test_status_of_a_slow_site_arrives_within_the_timeout_of_the_command(monkeypatch, response_time_s):
    async def call_method(site_id, method, request, timeout_s):
        await asyncio.sleep(min(timeout_s, response_time_s * TIME_SCALE))
        if timeout_s < response_time_s * TIME_SCALE:
            raise UnreachableError(f"{site_id} did not respond within {timeout_s} s")
        return "status"

    monkeypatch.setattr(core_client, "CALL_TIMEOUT_S", core_client.CALL_TIMEOUT_S * TIME_SCALE)
    fleet, transport = SimpleNamespace(site_ids=["core"]), SimpleNamespace(call_method=call_method)
    client = core_client.CoreClient(fleet, transport, core_client.DEFAULT_TIMEOUT_S * TIME_SCALE)
    assert asyncio.run(client.get_status()) == "status"
