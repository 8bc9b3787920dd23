from cellcascade.admin.authority import create_authority
from cellcascade.config.fleet import Role
from cellcascade.link.identity.credentials import load_credentials
from cellcascade.telemetry import certificate_monitor
from tests.certificates import read_certificate
from tests.telemetry.support import build_fleet, create_context, run_components
from tests.waiting import wait_until


async def test_gauge_follows_renewals_in_both_date_encodings(tmp_path, monkeypatch):
    monkeypatch.setattr(certificate_monitor, "POLL_INTERVAL_S", 0.01)
    authority, context = create_authority(tmp_path / "authority"), create_context(build_fleet(), "tower-0-0")
    authority.issue_credentials(tmp_path, "tower-0-0", Role.TOWER)
    async with run_components(certificate_monitor.CertificateMonitor(context, load_credentials(tmp_path))):
        for validity_days in (20, 40_000):
            authority.issue_credentials(tmp_path, "tower-0-0", Role.TOWER, validity_days=validity_days)
            context.metrics.clear()
            await wait_until(lambda: context.metrics)
            expected = read_certificate(tmp_path).not_valid_after_utc.timestamp()
            assert context.metrics == {"certificate_expiry_timestamp_seconds": expected}
