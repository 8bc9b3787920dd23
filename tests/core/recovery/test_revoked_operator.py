"""A core daemon that no hub reaches, and whose files predate the revocation of an operator."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from cellcascade.admin.authority import Authority
from cellcascade.admin.core_client import connect_core
from cellcascade.config.fleet import Role
from cellcascade.generation.recovery_messages import EXCLUDE_HUBS, Exclusion
from cellcascade.link.identity.credentials import load_credentials
from cellcascade.link.rpc import RejectedError, UnreachableError
from tests.core.process_core import run_process_core
from tests.core.support import build_pair


@pytest.mark.parametrize("command", ["exclude", "publish"])
async def test_only_the_authority_ends_the_recovery_and_it_brings_its_revocations(tmp_path, command):
    async def run_command(client):
        if command == "publish":
            await client.publish_models(build_pair(1))
        else:
            await client.call_leader(EXCLUDE_HUBS, Exclusion(list(core.fleet.hubs_by_id), time.time()))

    async with run_process_core(tmp_path, ["east"]) as core:
        directory = tmp_path / "laptop" / "credentials" / "former"
        serial = Authority(tmp_path / "authority").issue_credentials(directory, "former", Role.OPERATOR)
        await core.client.get_status()
        async with connect_core(core.fleet, load_credentials(directory), 2) as former:
            with pytest.raises(UnreachableError, match=r"may lack revocations.*authority/"):
                await run_command(former)
            assert (await core.client.get_status()).suspension
            fleet = replace(core.fleet, revoked_certificates=frozenset([serial]))
            async with connect_core(fleet, core.load_credentials()) as client, asyncio.timeout(60):
                await run_command(client)
                await client.list_generations()  # This waits for the end of the recovery.
            with pytest.raises(RejectedError, match="is revoked"):
                await former.set_paused(True)
