"""An operator's calls to a saturated core site, in virtual time."""

import asyncio
import math
from types import SimpleNamespace

import pytest

from cellcascade.admin.core_client import CoreClient
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.link.rpc import Empty, RetryLaterError, UnreachableError
from cellcascade.telemetry.summary import GET_FLEET_SUMMARY

QUERIES = [CoreClient.get_status, lambda client: client.query_leader(GET_FLEET_SUMMARY, Empty())]


def run_query(query, response_time_s, failover_time_s=math.inf):
    """Return the site that answered, and the duration. Site b refuses calls until `failover_time_s`."""
    loop = VirtualLoop(0)
    start_s = loop.time()

    async def call_method(site_id, method, request, timeout_s):
        if site_id == "a":
            await asyncio.sleep(min(timeout_s, response_time_s))
            if timeout_s < response_time_s:
                raise UnreachableError(f"{site_id} did not respond within {timeout_s} s")
        elif loop.time() < start_s + failover_time_s:
            raise RetryLaterError("b is not the leader")
        return site_id

    client = CoreClient(SimpleNamespace(site_ids=["a", "b"]), SimpleNamespace(call_method=call_method))
    return loop.run_coroutine(query(client)), loop.time() - start_s


@pytest.mark.parametrize("query", QUERIES)
@pytest.mark.parametrize("response_time_s", [2, 5, 25])
def test_status_of_a_slow_site_arrives_within_the_timeout_of_the_command(query, response_time_s):
    assert run_query(query, response_time_s) == ("a", pytest.approx(response_time_s, abs=0.01))


@pytest.mark.parametrize("query", QUERIES)
def test_the_open_attempt_does_not_delay_a_failover(query):
    site_id, duration_s = run_query(query, math.inf, failover_time_s=10)
    assert site_id == "b" and duration_s < 13.5


@pytest.mark.parametrize("query", QUERIES)
def test_a_query_fails_if_no_site_answers(query):
    with pytest.raises(UnreachableError, match="no core site served the call within 30 s"):
        run_query(query, math.inf)
