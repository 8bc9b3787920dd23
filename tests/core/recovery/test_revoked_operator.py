"""A core daemon that no hub reaches, and whose files predate the revocation of an operator."""

import pytest
from msgspec.structs import replace

from cellcascade.admin.authority import Authority
from cellcascade.admin.core_client import connect_core
from cellcascade.config.fleet import Role
from cellcascade.generation.recovery_messages import EXCLUDE_HUBS, Exclusion
from cellcascade.lab.bench.core_processes import CoreProcesses
from cellcascade.lab.scenario.topology import reserve_address_block
from cellcascade.link.identity.credentials import load_credentials
from cellcascade.link.rpc import RejectedError, UnreachableError
from tests.core.support import build_fleet, build_pair


async def exclude_hubs(client, fleet):
    await client.call_leader(EXCLUDE_HUBS, Exclusion(list(fleet.hubs_by_id)))


async def test_only_the_authority_is_served_and_it_brings_its_revocations(tmp_path):
    with reserve_address_block() as address_block:
        core = CoreProcesses(tmp_path, build_fleet(["east"], address_prefix=f"127.{address_block}.0"))
        directory = tmp_path / "laptop" / "credentials" / "former"
        serial = Authority(tmp_path / "authority").issue_credentials(directory, "former", Role.OPERATOR)
        core.start_nodes("east")
        try:
            async with connect_core(core.fleet, core.load_credentials(), 60) as client:
                assert (await client.get_status()).suspension
            async with connect_core(core.fleet, load_credentials(directory), 1) as former:
                for call in (
                    former.get_status(),
                    exclude_hubs(former, core.fleet),
                    former.publish_models(build_pair()),
                ):
                    with pytest.raises(UnreachableError, match=r"may lack revocations.*authority/"):
                        await call
                core.kill_nodes("east")
                core.start_nodes("east")
                fleet = replace(core.fleet, revoked_certificates=frozenset([serial]))
                async with connect_core(fleet, core.load_credentials(), 60) as client:
                    await exclude_hubs(client, fleet)
                    await client.list_generations()  # This waits for the end of the recovery.
                with pytest.raises(RejectedError, match="is revoked"):
                    await former.set_paused(True)
        finally:
            core.kill_nodes("east")
