"""A revocation by this release, in a fleet whose hubs or towers run 0.4.0 or earlier."""

import pytest

from cellcascade.admin.deployment import open_deployment
from cellcascade.link.identity.credentials import format_serial
from tests.admin.stub_core import StubCore
from tests.certificates import read_certificate


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="earlier releases ignore the group serial that covers it")
@pytest.mark.parametrize("holder_id", ["tower-1", "hub-1-a"])
async def test_a_node_of_an_earlier_release_refuses_a_revoked_certificate_that_was_never_pushed(tmp_path, holder_id):
    core = StubCore(tmp_path / "current")
    await core.push()
    copy = core.copy_directory("copy")
    with open_deployment(copy / "fleet.toml") as deployment:
        deployment.renew_credentials([holder_id])

    await core.push(lambda deployment: deployment.revoke_credentials(holder_id))

    # This is the only check for a revocation in those releases.
    assert format_serial(read_certificate(copy / "credentials" / holder_id)) in core.get_fleet().revoked_certificates
