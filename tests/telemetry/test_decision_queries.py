"""A query's way from an operator to a tower and back, in virtual time."""

import asyncio
import functools
from random import Random

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from cellcascade.admin.decision_records import fetch_answer
from cellcascade.config.fleet import Role
from cellcascade.core.decision_queries import MAX_QUERY_COUNT, DecisionQueries
from cellcascade.core.fleet_status import FleetStatus
from cellcascade.generation.manifest import FLEET_FORMAT
from cellcascade.hub.query_relay import add_answer_handler
from cellcascade.lab.simulation.loop import VirtualLoop
from cellcascade.link.identity.keyring import Keyring
from cellcascade.link.rpc import Empty, Peer, RejectedError, Router, UnreachableError
from cellcascade.link.upload import UploadChunk
from cellcascade.storage.blob_ref import compute_blob_ref
from cellcascade.telemetry.decision_messages import (
    FORWARD_ANSWER,
    QUERY_DECISIONS,
    UPLOAD_ANSWER,
    AnswerHeader,
    DecisionAnswer,
    DecisionQuery,
    PendingQueries,
)
from cellcascade.telemetry.messages import REPORT_HUB, HubReport
from cellcascade.telemetry.query_signature import MAX_SEARCH_COUNT, QueryVerifier, sign_query
from cellcascade.telemetry.reporting import HubTelemetry, TowerTelemetry
from cellcascade.tower.log.responder import QueryResponder
from tests.telemetry.support import DirectTransport, build_fleet, build_report, create_context, run_components

QUERY = DecisionQuery(1, "tower-0-0")
KEYRING = Keyring.from_signing_key(Ed25519PrivateKey.generate())


class SlowTransport(DirectTransport):
    chunk_bytes = 1000

    async def send_request(self, *arguments):
        await asyncio.sleep(0.2)
        return await super().send_request(*arguments)


class QueryFleet:
    """The sites, the machines of two hubs, and one tower, each of whose searches gives another answer of 10 chunks."""

    def __init__(self):
        self.fleet, self.events, self.answers, self.components = build_fleet((2, 1, 1)), [], [], []
        self.routers = {node_id: Router() for node_id in (*self.fleet.site_ids, *self.fleet.machines_by_id)}
        self.hub_routers, self.tower_routers = dict(self.routers), dict(self.routers)
        for site_id in self.fleet.site_ids:
            context = create_context(self.fleet, site_id, self.events.append)
            DecisionQueries(context, self.routers[site_id], FleetStatus(context, self.routers[site_id]), KEYRING)
        for machine_id in self.fleet.machines_by_id:
            transport, router = SlowTransport(Peer(machine_id, Role.HUB), self.hub_routers), self.routers[machine_id]
            self.components.append(HubTelemetry(create_context(self.fleet, machine_id), transport, router))
            add_answer_handler(transport, router, self.components[-1])
        self.tower = create_context(self.fleet, "tower-0-0")
        transport = SlowTransport(Peer("tower-0-0", Role.TOWER), self.tower_routers)
        telemetry = TowerTelemetry(self.tower, transport)
        verifier = QueryVerifier("tower-0-0", KEYRING, telemetry.get_boot_id, lambda: FLEET_FORMAT)
        responder = QueryResponder(self.tower, transport, None, verifier.admit_search)
        telemetry.on_queries, responder._build_answer = responder.set_queries, self._build_answer
        self.components += [telemetry, responder]

    async def _build_answer(self, query):
        self.answers.append(DecisionAnswer(problem=Random(len(self.answers)).randbytes(5000).hex()))
        return self.answers[-1]

    def connect(self, node_id="operator", role=Role.OPERATOR):
        return DirectTransport(Peer(node_id, role), self.routers)

    def fetch_answer(self, query=QUERY):
        return asyncio.create_task(fetch_answer(self.connect(), self.fleet.site_ids, query))


def run_in_virtual_time(test):
    async def run_test(**arguments):
        fleet = QueryFleet()
        async with run_components(*fleet.components):
            await asyncio.sleep(12)
            await test(fleet, **arguments)

    return lambda: VirtualLoop(0).run_coroutine(run_test())


@run_in_virtual_time
async def test_tower_searches_once_for_each_query_and_the_site_logs_the_operator(fleet):
    answers = await asyncio.gather(fleet.fetch_answer(), fleet.fetch_answer())
    await asyncio.sleep(20)
    assert answers in (fleet.answers, fleet.answers[::-1])
    assert [(event["operator"], event["command"], event["tower_id"]) for event in fleet.events] == [
        ("operator", "decisions", "tower-0-0")
    ] * 2


@run_in_virtual_time
async def test_query_moves_to_the_standby_when_the_home_hub_fails_during_the_upload(fleet):
    task = fleet.fetch_answer()
    while not fleet.answers:
        await asyncio.sleep(0.1)
    await asyncio.sleep(1)
    for machine in fleet.fleet.hubs[0].machines:
        del fleet.tower_routers[machine.id]
    fleet.tower.is_parent_standby = True
    assert [await task] == fleet.answers


@run_in_virtual_time
async def test_query_uses_the_site_that_the_hub_reaches(fleet):
    del fleet.hub_routers["core-a"]
    assert await fleet.fetch_answer() == fleet.answers[-1]


@run_in_virtual_time
async def test_unknown_offline_and_vanishing_towers_are_named_errors(fleet):
    with pytest.raises(RejectedError, match="no tower 'hub-0'"):
        await fleet.fetch_answer(DecisionQuery(1, "hub-0"))
    with pytest.raises(UnreachableError, match="tower-0-1 is offline"):
        await asyncio.wait_for(fleet.fetch_answer(DecisionQuery(1, "tower-0-1")), 0.1)
    fleet.tower_routers.clear()
    with pytest.raises(UnreachableError, match="tower-0-0 is offline"):
        await asyncio.wait_for(fleet.fetch_answer(), 15)


@run_in_virtual_time
async def test_node_of_release_0_4_3_is_named(fleet):
    old, new = build_report(1, {}, software_version="0.4.3"), build_report(1, {}, fleet_format=2)
    for machine, message in (
        (old, "hub-0-a, through which tower-0-1 reports, runs 0.4.3"),
        (new, "tower-0-1 runs 0.4.3"),
    ):
        task = None
        while not (task and task.done()):
            for site_id in fleet.fleet.site_ids:
                report = HubReport(machine, {"tower-0-1": old})
                await fleet.connect("hub-0-a", Role.HUB).call_method(site_id, REPORT_HUB, report)
            task = task or fleet.fetch_answer(DecisionQuery(1, "tower-0-1"))
            await asyncio.sleep(1)
        with pytest.raises(UnreachableError, match=message):
            await task


def test_release_0_4_3_and_this_one_read_each_other_s_responses_to_reports():
    assert msgspec.msgpack.encode(PendingQueries()) == msgspec.msgpack.encode(Empty())
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(PendingQueries([QUERY])), type=Empty) == Empty()


@run_in_virtual_time
async def test_only_operators_query_and_only_the_tower_answers_through_its_own_hubs(fleet):
    for node_id, role in (("hub-0-a", Role.HUB), ("tower-0-0", Role.TOWER), ("core-b", Role.CORE)):
        with pytest.raises(RejectedError, match="may not call"):
            await fleet.connect(node_id, role).call_method("core-a", QUERY_DECISIONS, QUERY)
    query = DecisionQuery(1, "tower-0-0")
    fleet.tower_routers.clear()
    await fleet.connect().call_method("core-a", QUERY_DECISIONS, query)
    with pytest.raises(RejectedError, match="another query"):
        await fleet.connect("other").call_method("core-a", QUERY_DECISIONS, query)
    chunk = UploadChunk(AnswerHeader(1, "tower-0-0", compute_blob_ref(b"x")), 0, b"x")
    with pytest.raises(RejectedError, match="cannot answer"):
        await fleet.connect("tower-0-1", Role.TOWER).call_method("hub-0-a", UPLOAD_ANSWER, chunk)
    (hub_id,) = {"hub-1", "hub-2"} - {fleet.fleet.standby_hub_ids["tower-0-0"]}
    with pytest.raises(RejectedError, match="cannot answer"):
        await fleet.connect(f"{hub_id}-a", Role.HUB).call_method("core-a", FORWARD_ANSWER, chunk)
    with pytest.raises(RejectedError, match="<= 20000"):
        await fleet.fetch_answer(DecisionQuery(1, "tower-0-0", limit=20_001))


@run_in_virtual_time
async def test_site_limits_its_queries_and_forgets_abandoned_ones(fleet):
    fleet.tower_routers.clear()
    call_site = functools.partial(fleet.connect().call_method, "core-a", QUERY_DECISIONS)
    calls = [call_site(DecisionQuery(index, "tower-0-0")) for index in range(MAX_QUERY_COUNT + 1)]
    *results, error = await asyncio.gather(*calls, return_exceptions=True)
    assert results == [b""] * MAX_QUERY_COUNT and "try again later" in str(error)
    fleet.tower_routers.update(fleet.routers)
    await asyncio.sleep(40)
    fleet.answers.clear()
    assert [await fleet.fetch_answer()] == fleet.answers


@run_in_virtual_time
async def test_query_continues_after_the_sites_have_been_unreachable(fleet):
    routers, task = dict(fleet.routers), fleet.fetch_answer()
    await asyncio.sleep(0.5)
    fleet.routers.clear()
    await asyncio.sleep(20)
    fleet.routers.update(routers)
    assert await task == fleet.answers[-1]
    fleet.routers.clear()
    with pytest.raises(UnreachableError):
        await asyncio.wait_for(fleet.fetch_answer(), 31)


@run_in_virtual_time
async def test_tower_does_not_search_for_a_query_that_a_hub_machine_has_made_up(fleet):
    for component in fleet.components[:-2]:
        component.queries_by_site["forged"] = [QUERY]
    await asyncio.sleep(20)
    assert not fleet.answers


def test_signature_covers_each_field_the_process_and_a_limited_number_of_searches():
    def admit_search(query, tower_id="tower-0-0", keyring=KEYRING, boot_id=7, fleet_format=FLEET_FORMAT):
        return QueryVerifier(tower_id, keyring, lambda: boot_id, lambda: fleet_format).admit_search(query)

    signed = sign_query(QUERY, 7, KEYRING)
    retired = Keyring([replace(KEYRING.verify_keys[0], last_generation=5, last_sequence=5)])
    assert not any(admit_search(replace(signed, **{name: 2})) for name in set(QUERY.__struct_fields__) - {"signature"})
    assert not any(
        admit_search(signed, **item) for item in ({"tower_id": "other"}, {"boot_id": 8}, {"keyring": retired})
    )
    assert [admit_search(QUERY, fleet_format=item) for item in (None, 2, 3)] == [False, True, False]
    verifier = QueryVerifier("tower-0-0", KEYRING, lambda: 7, lambda: FLEET_FORMAT)
    assert [verifier.admit_search(signed) for _ in range(MAX_SEARCH_COUNT + 1)] == [True] * MAX_SEARCH_COUNT + [False]
