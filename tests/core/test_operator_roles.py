"""What each operator role may call, and what the audit log says about it."""

import asyncio
import importlib
import re
from pathlib import Path
from unittest import mock

import pytest

import cellcascade
from cellcascade.admin.authority import Authority
from cellcascade.admin.core_client import connect_core
from cellcascade.config.fleet import Role
from cellcascade.core.release.refusals import MAX_REFUSAL_COUNT
from cellcascade.lab.bench.core_processes import CoreProcesses
from cellcascade.lab.scenario.topology import reserve_address_block
from cellcascade.link.rpc import Empty, Method, OperatorRole, Peer, PermissionDeniedError, RejectedError, Router
from cellcascade.model.spec import DecisionType
from cellcascade.telemetry.decision_messages import QUERY_DECISIONS
from tests.core.support import CORE_IDS, build_delta, build_fleet, build_pair
from tests.core.virtual_core import run_on_core

PERMITTED_METHODS = {
    OperatorRole.VIEWER: """
        operator.status operator.generations operator.samples operator.archived_manifest operator.archived_blob
        operator.delta operator.fleet operator.towers settings.nonce settings.revocations
    """,
    OperatorRole.PUBLISHER: """
        operator.publish operator.rollback operator.pause operator.pin operator.confirm operator.skip_lost_numbers
        blob.upload operator.promote operator.end_shadow
    """,
}


def list_declared_methods():
    root = Path(cellcascade.__file__).parent
    paths = [path for path in root.rglob("*.py") if re.search(r"= Method[(\[]", path.read_text())]
    names = [".".join(path.relative_to(root.parent).with_suffix("").parts) for path in paths]
    values = (value for name in names for value in vars(importlib.import_module(name)).values())
    return [value for value in values if isinstance(value, Method)]


def list_commands(events, *fields):
    return [tuple(event.get(name) for name in ("command", "result", *fields)) for event in events]


@pytest.mark.parametrize("role", PERMITTED_METHODS)
def test_only_the_listed_methods_need_less_than_an_administrator(role):
    names = {method.name.rpartition(".")[0] for method in list_declared_methods() if method.operator_role is role}
    assert names == set(PERMITTED_METHODS[role].split())


@pytest.mark.parametrize("role", PERMITTED_METHODS)
async def test_new_method_is_denied_before_its_handler_runs(role):
    router, handler = Router(), mock.AsyncMock(return_value=Empty())
    router.add_handler(Method("new.v1", Empty, Empty, tuple(Role)), handler)

    with pytest.raises(PermissionDeniedError, match=f"has the role {role}, and new.v1 needs the role administrator"):
        await router.dispatch_request(Peer("ana", Role.OPERATOR, role), "new.v1", b"\x80")
    handler.assert_not_called()
    assert await router.dispatch_request(Peer("root", Role.OPERATOR), "new.v1", b"\x80") == b"\x80"


async def test_daemon_takes_the_role_from_the_certificate(tmp_path):
    with reserve_address_block() as address_block:
        core = CoreProcesses(tmp_path, build_fleet(["east"], address_prefix=f"127.{address_block}.0"))
        for role in PERMITTED_METHODS:
            Authority(tmp_path / "authority").issue_credentials(tmp_path / "credentials" / role, role.value, role)
        core.start_nodes("east")
        try:
            async with (
                core.run_stub_hubs(),
                connect_core(core.fleet, core.load_credentials("viewer"), 60) as viewer,
                connect_core(core.fleet, core.load_credentials("publisher"), 60) as publisher,
            ):
                await publisher.set_paused(True)
                for call in (viewer.publish_models(build_pair()), viewer.set_paused(False), viewer.roll_back()):
                    with pytest.raises(RejectedError, match=r"viewer has the role viewer.* needs the role publisher"):
                        await call
                for call in (publisher.call_leader(QUERY_DECISIONS, Empty()), publisher.set_validation_rows(None)):
                    with pytest.raises(RejectedError, match="needs the role administrator"):
                        await call
                assert (await viewer.get_status()).paused
            commands = list_commands(core.list_events("east", "operator_command"), "operator")
            assert list(dict.fromkeys(commands)) == [  # A call that times out on a busy machine is logged again.
                ("pause", "succeeded", "publisher"),
                *((command, "denied", "viewer") for command in ("publish", "pause or resume", "rollback")),
                *((command, "denied", "publisher") for command in ("decisions", "validation")),
            ]
        finally:
            core.kill_nodes("east")


@run_on_core()
async def test_roles_suffice_for_every_call_of_their_commands(core):
    await core.fold_deltas(delta := build_delta(0))
    client = core.client

    core.nodes["admin"].identity = Peer("admin", Role.OPERATOR, OperatorRole.PUBLISHER)
    await client.skip_lost_numbers()
    assert await client.publish_models(build_pair(1), skip_canary=True) == 3
    await client.set_pinned(3, True)
    assert await client.roll_back(2) == 4

    core.nodes["admin"].identity = Peer("admin", Role.OPERATOR, OperatorRole.VIEWER)
    assert (await client.fetch_models(3)).tower.spec == build_pair(1).tower.spec
    assert await client.fetch_samples() is not None
    assert (await client.look_up_delta(delta.id)).generation == 2


@run_on_core()
async def test_audit_log_has_each_result_with_its_model_hash(core):
    core.events.clear()
    refused_pair = build_pair(decision_type=DecisionType.INTERFERENCE)
    await core.client.publish_models(build_pair(1), skip_canary=True)
    await core.client.set_pinned(2, True)
    await core.client.roll_back()
    for call in (core.client.roll_back(9), core.client.publish_models(refused_pair)):
        with pytest.raises(RejectedError):
            await call

    events, (refusal,) = core.list_events("operator_command"), (await core.client.get_status()).refused_imports
    hashes = {number: manifest.content_hash for number, manifest in core.get_snapshot().manifests.items()}
    assert list_commands([event for event in events if event["result"] != "started"], "generation", "model_hash") == [
        ("publish", "succeeded", 2, hashes[2]),
        ("pin", "succeeded", 2, hashes[2]),
        ("rollback", "succeeded", 3, hashes[1]),
        ("rollback", "refused", None, None),
        ("publish", "refused", None, refusal.model_hash),
    ]
    assert events[-2]["model_hash"] == refusal.model_hash not in hashes.values()
    assert ("rolled_back", 2) in [(item["verdict"], item["generation"]) for item in core.list_events("verdict_changed")]
    assert "the head is 3" in events[-3]["reason"]
    assert "has no handoff output" in events[-1]["reason"]


@run_on_core(core_ids=CORE_IDS)
async def test_newest_refused_imports_survive_a_failover(core):
    for index in range(MAX_REFUSAL_COUNT + 1):
        with pytest.raises(RejectedError, match="has no handoff output"):
            await core.client.publish_models(build_pair(decision_type=DecisionType.INTERFERENCE), label=f"v{index}")
    core.nodes[await core.get_leader_id()].process.kill()
    await asyncio.sleep(1)

    refusals = (await core.client.get_status()).refused_imports
    assert [refusal.label for refusal in refusals] == [f"v{index}" for index in range(MAX_REFUSAL_COUNT, 0, -1)]
    assert {(refusal.operator_id, "no handoff" in refusal.reason) for refusal in refusals} == {("admin", True)}
