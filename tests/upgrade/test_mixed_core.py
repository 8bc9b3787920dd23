"""A fleet in which some nodes report the formats of release 0.4.3."""

import asyncio
import dataclasses
from typing import Literal

import msgspec
import pytest
from msgspec.structs import replace

from cellcascade.core.store.state_codec import encode_state
from cellcascade.generation.manifest import FLEET_FORMAT
from cellcascade.generation.messages import POLL_CORE, CorePoll
from cellcascade.generation.quorum import STORE_RECORDS
from cellcascade.lab.simulation.daemons import run_simulated_hub
from cellcascade.link.rpc import RetryLaterError
from cellcascade.model.spec import DeferralRule
from cellcascade.telemetry import reporting
from tests.core.recovery.support import (
    commit_unconfirmed,
    cut_links,
    disconnect_machines,
    move_raft_leader,
    restore_disks,
)
from tests.core.support import MACHINE_IDS, build_pair, wait_until
from tests.core.virtual_core import run_on_core


class ReleasedState(msgspec.Struct):
    """The check that release 0.4.3 applies to each committed state."""

    format_version: Literal[1, 2, 3, 4]


async def downgrade_reports(monkeypatch, *node_ids):
    """Return the mutable set of the nodes that report the formats of release 0.4.3."""
    older_ids, build_report = set(node_ids), reporting._build_report

    def build_older_report(context, *arguments):
        report = build_report(context, *arguments)
        return replace(report, fleet_format=1) if context.node_id in older_ids else report

    monkeypatch.setattr(reporting, "_build_report", build_older_report)
    await asyncio.sleep(15)
    return older_ids


async def downgrade_nodes(core, monkeypatch, *node_ids):
    """Also store a state of release 0.4.3."""
    older_ids = await downgrade_reports(monkeypatch, *node_ids)
    replica = core.services[await core.get_leader_id()].replica
    base = await replica.read_snapshot()
    state = replace(base.state.update_release(fleet_format=1), format_version=4)
    assert await replica._store.swap_record("state", base.record, encode_state(state))
    await asyncio.sleep(30)
    return older_ids


def decode_as_released(core):
    return msgspec.msgpack.decode(core.get_snapshot().record.value, type=ReleasedState)


@pytest.mark.parametrize("older_id", ["west", "witness"])
@run_on_core()
async def test_no_site_commits_until_every_core_node_is_upgraded(core, monkeypatch, older_id):
    older_ids = await downgrade_nodes(core, monkeypatch, older_id)
    replica = core.services["east"].replica
    base = await replica.read_snapshot()
    with pytest.raises(RetryLaterError, match=f"until {older_id} reports"):
        await replica.commit_state(base, base.state.update_release())
    assert decode_as_released(core).format_version == 4
    assert older_id in core.nodes["east"].context.conditions["upgrade_incomplete"]

    older_ids.clear()
    await wait_until(lambda: core.get_snapshot().state.release.fleet_format == FLEET_FORMAT)
    with pytest.raises(msgspec.ValidationError):
        decode_as_released(core)


@pytest.mark.parametrize("older_id", ["east", "west"])
@run_on_core()
async def test_the_site_of_the_earlier_release_leads(core, monkeypatch, older_id):
    await downgrade_nodes(core, monkeypatch, older_id)
    assert await core.get_leader_id() == older_id


@run_on_core()
async def test_the_site_of_the_earlier_release_leads_without_a_link_to_the_raft_leader(core, monkeypatch):
    def omit_forwarding(peer, method_name):
        if peer.node_id == "west" and method_name.startswith("etcd.forward_"):
            raise RetryLaterError(f"an earlier release does not call {method_name}")

    await downgrade_nodes(core, monkeypatch, "west")
    core.nodes["east"].router.check_caller = omit_forwarding
    move_raft_leader(core, "witness")
    cut_links(core, [("west", "witness")])
    await asyncio.sleep(30)

    assert await core.get_leader_id() == "west"


@run_on_core()
async def test_an_absent_core_node_does_not_block_the_upgrade(core, monkeypatch):
    await downgrade_nodes(core, monkeypatch, "west")
    core.nodes["west"].power_off()
    await wait_until(lambda: core.get_snapshot().state.release.fleet_format == FLEET_FORMAT)


@run_on_core(run_simulated_hub)
async def test_an_earlier_hub_machine_delays_the_fleet_format_but_no_command(core, monkeypatch):
    older_ids = await downgrade_nodes(core, monkeypatch, "m1")
    await core.client.set_paused(True)
    await asyncio.sleep(30)
    release = await core.get_release()
    assert (release.paused, release.fleet_format) == (True, 1)

    older_ids.clear()
    await asyncio.sleep(30)
    assert (await core.get_release()).fleet_format == FLEET_FORMAT
    assert "upgrade_incomplete" not in core.nodes["east"].context.conditions


@run_on_core()
async def test_generations_have_no_fallback_model_while_a_node_would_leave_it_out_of_the_hash(core, monkeypatch):
    await downgrade_nodes(core, monkeypatch)
    replica = core.services[await core.get_leader_id()].replica
    monkeypatch.setattr("cellcascade.core.format_gate.FormatGate._raise_fleet_format", lambda *_: asyncio.sleep(0))
    base = await replica.read_snapshot()
    await replica.commit_state(base, base.state.update_release(fleet_format=1))

    await core.client.publish_models(build_pair(1), skip_canary=True)
    await core.client.roll_back(1)

    manifests = core.get_snapshot().manifests
    assert build_pair(1).gates[0].fallback and not manifests[2].gates[0].fallback
    assert manifests[3].content_hash == manifests[1].content_hash


@pytest.mark.parametrize("is_recovering", [False, True])
@run_on_core(run_simulated_hub)
async def test_core_that_precedes_its_hubs_advises_their_upgrade_instead_of_exclude(core, monkeypatch, is_recovering):
    async def read_advice():
        await asyncio.sleep(60)
        status = await core.client.get_status()
        return status.suspension if is_recovering else core.nodes[status.leader_id].context.conditions["no_hub_quorum"]

    await downgrade_nodes(core, monkeypatch, *MACHINE_IDS)
    for machine_id in MACHINE_IDS:
        del core.nodes[machine_id].router._routes[STORE_RECORDS.name]
    if is_recovering:
        restore_disks(core)
    else:
        await commit_unconfirmed(core.client.set_paused(True))

    advice = await read_advice()
    assert "upgrade the 3 of their machines that run an earlier release, such as m0" in advice
    assert "exclude" not in advice

    disconnect_machines(core, MACHINE_IDS)
    assert "`cellcascade exclude HUB`" in await read_advice()


def build_cost_pair(seed):
    pair, rule = build_pair(seed), DeferralRule((), bytes(2 * 4 * 5), plain_threshold=0.0625)
    return dataclasses.replace(pair, gates=(replace(pair.gates[0], scorer=bytes(4 * 5), deferral=rule),))


@run_on_core(run_simulated_hub, is_published=False)
async def test_first_generation_has_no_deferral_rule_while_a_connected_node_would_ignore_it(core, monkeypatch):
    older_ids = await downgrade_reports(monkeypatch, "m1")
    await core.client.publish_models(build_cost_pair(1), skip_canary=True)
    await asyncio.sleep(5)

    (gate,) = core.get_snapshot().manifests[1].gates
    assert (gate.deferral, gate.scorer, gate.threshold, gate.fallback) == (None, b"", 0.0625, b"")
    assert "m1" in core.nodes[await core.get_leader_id()].context.conditions["upgrade_incomplete"]
    older_ids.clear()
    await wait_until(lambda: core.get_snapshot().state.release.fleet_format == FLEET_FORMAT)


@run_on_core()
async def test_gates_have_no_deferral_rule_while_a_node_would_ignore_it(core, monkeypatch):
    await core.client.publish_models(build_cost_pair(1), skip_canary=True)
    replica = core.services[await core.get_leader_id()].replica
    monkeypatch.setattr("cellcascade.core.format_gate.FormatGate._raise_fleet_format", lambda *_: asyncio.sleep(0))
    base = await replica.read_snapshot()
    await replica.commit_state(base, base.state.update_release(fleet_format=1))
    await core.client.publish_models(build_cost_pair(2), skip_canary=True)

    (full_gate,), (plain_gate,) = (core.get_snapshot().manifests[number].gates for number in (2, 3))
    assert full_gate.deferral == build_cost_pair(1).gates[0].deferral
    assert (plain_gate.deferral, plain_gate.scorer, plain_gate.threshold) == (None, b"", 0.0625)


@run_on_core()
async def test_a_site_of_the_earlier_release_gets_the_threshold_that_applies_without_the_rule(core, monkeypatch):
    """Such a site drops the rule when it decodes the request, and keeps the threshold and the scorer."""
    monkeypatch.setattr("cellcascade.core.operator_service.FLEET_FORMAT", 1)
    pair, rule = build_pair(1), DeferralRule((), bytes(2 * 4 * 5), plain_threshold=0.0625)
    gates = (replace(pair.gates[0], threshold=0.9, scorer=bytes(4 * 5), deferral=rule),)

    number = await core.client.publish_models(dataclasses.replace(pair, gates=gates), skip_canary=True)

    (gate,) = core.get_snapshot().manifests[number].gates
    assert (gate.deferral, gate.scorer, gate.threshold) == (None, b"", 0.0625)


@run_on_core()
async def test_upgraded_site_leaves_the_polls_to_the_site_of_the_earlier_release(core, monkeypatch):
    older_ids = await downgrade_nodes(core, monkeypatch, "west")
    call_method = core.nodes[MACHINE_IDS[0]].call_method
    with pytest.raises(RetryLaterError, match="earlier release"):
        await call_method("east", POLL_CORE, CorePoll(None))

    older_ids.clear()
    await asyncio.sleep(30)
    assert (await call_method("east", POLL_CORE, CorePoll(None))).release
