"""A core that is restored from before the revocation of an operator, while the hub that holds it is absent."""

import asyncio
import shutil

import pytest

from cellcascade.link.rpc import Empty, RejectedError
from cellcascade.settings.messages import GET_PROGRESS
from tests.settings.settings_fleet import run_fleet

CORE_IDS = ("a", "b", "witness")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no running node holds the revocation")
@pytest.mark.parametrize("connected_ids", [(), ("west-a", "west-b", "west-c")], ids=["no_hub", "outdated_hub"])
async def test_a_restored_core_refuses_a_revoked_operator_while_the_current_hub_is_absent(tmp_path, connected_ids):
    async with run_fleet(tmp_path) as fleet:
        await fleet.push(lambda deployment: deployment.add_operator("old"))
        for name in "abc":
            await fleet.stop_node(f"west-{name}")
        image = shutil.copytree(tmp_path / "nodes", tmp_path / "image", ignore=shutil.ignore_patterns(".tmp"))
        await fleet.wait_for_reports()
        await fleet.push(lambda deployment: deployment.revoke_credentials("old"))
        for node_id in (*CORE_IDS, "east-a", "east-b", "east-c", "mobile", "fixed"):
            await fleet.stop_node(node_id)
        for core_id in CORE_IDS:
            shutil.rmtree(tmp_path / "nodes" / core_id)
            shutil.copytree(image / core_id, tmp_path / "nodes" / core_id)
        for node_id in (*CORE_IDS, *connected_ids):
            fleet.start_node(node_id)
        await asyncio.sleep(0)
        await fleet.wait_for_reports()

        with pytest.raises(RejectedError, match="is revoked"):
            await fleet.call_core("a", GET_PROGRESS, Empty(), "old")
