"""Gives a recovering core that no hub reaches the revocations of the deployment directory."""

import os
from pathlib import Path

from cellcascade.admin import AUTHORITY_DIRECTORY
from cellcascade.admin.authority import Authority
from cellcascade.admin.core_calls import call_nodes
from cellcascade.config.fleet import Fleet
from cellcascade.link.identity.credentials import Credentials
from cellcascade.link.rpc import Empty, Transport
from cellcascade.settings.encoding import sign_statement
from cellcascade.settings.messages import GET_CORE_SETTINGS, WRITE_REVOCATIONS, RevocationStatement


async def send_revocations(fleet: Fleet, transport: Transport, credentials: Credentials, directory: Path) -> None:
    """Do nothing unless `directory` has the authority's keys. The caller repeats this while a site refuses it."""
    if not os.access(directory / AUTHORITY_DIRECTORY, os.R_OK):
        return
    credentials.check_unrevoked(fleet)
    keys = Authority(directory / AUTHORITY_DIRECTORY).list_private_keys()
    responses, _ = await call_nodes(
        fleet.cores_by_id, lambda core_id: transport.call_method(core_id, GET_CORE_SETTINGS, Empty())
    )
    nonces = frozenset(response.nonce for response in responses)
    package = sign_statement(RevocationStatement(fleet.revoked_certificates, fleet.retired_authorities, nonces), keys)
    await call_nodes(fleet.cores_by_id, lambda core_id: transport.call_method(core_id, WRITE_REVOCATIONS, package))
