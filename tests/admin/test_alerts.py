import json
import shutil
import subprocess

import pytest

from cellcascade.admin.monitoring import ALERT_RULES_PATH

HEALTHY_SERIES = {
    "up": "1+0",
    "is_leader": "1+0",
    "releases_paused": "0+0",
    "head_generation": "1+1",
    "fleet_decisions_total": "0+100000",
    "fleet_low_confidence_total": "0+5000",
    "fleet_escalated_total": "0+4996",
    'fleet_fallbacks_total{reason="local_deadline"}': "0+4",
    "fleet_shed_rows_total": "0+4",
    "failed_generation_timestamp_seconds": "0+0",
    'fleet_client_errors_total{kind="non_finite"}': "0+10",
    "fleet_log_loss": "0.25+0",
    "fleet_scored_rows": "5000+0",
    "fleet_action_cost": "0.1+0",
    "fleet_action_cost_standard_error": "0.005+0",
    "fleet_cost_regression": "0+0",
    "store_has_quorum": "1+0",
    "fleet_connected_machines": "3+0",
    "fleet_training_failures_total": "0+0",
    "fleet_towers": "150+0",
    "fleet_connected_towers": "149+0",
    "fleet_outdated_towers": "0+0",
    'fleet_standby_towers{state="active"}': "0+0",
    'fleet_standby_towers{state="unusable"}': "0+0",
    'fleet_standby_towers{state="ready"}': "140+0",
    'fleet_standby_towers{state="none"}': "9+0",
    "fleet_outbox_deltas": "3+0",
    "fleet_access_budget_ratio": "0.1+0",
    "fleet_core_budget_ratio": "0.1+0",
    "fleet_certificate_expiry_timestamp_seconds": f"{31 * 86400}+0",
    "certificate_expiry_timestamp_seconds": f"{31 * 86400}+0",
}
"""The first value of each series and its increase per minute."""


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not installed")
@pytest.mark.parametrize(
    ("overrides", "expected_alert"),
    [
        ({}, None),
        ({"head_generation": "1+0", "releases_paused": "1+0"}, None),
        ({"head_generation": "1+0"}, "LearningStalled"),
        ({"fleet_escalated_total": "0+4900"}, "LateEscalations"),
        ({'fleet_fallbacks_total{reason="local_deadline"}': "0+2000"}, "LateLocalDecisions"),
        ({"fleet_shed_rows_total": "0+200"}, "TowersOverloaded"),
        ({"failed_generation_timestamp_seconds": "_x30 1800+0"}, "CanaryRolledBack"),
        ({"failed_generation_timestamp_seconds": "_x30 0+0"}, "CanaryRolledBack"),
        ({'fleet_client_errors_total{kind="non_finite"}': "0+200"}, "ClientErrors"),
        ({"fleet_log_loss": "0.25+0x50 0.4+0"}, "QualityDrop"),
        ({"fleet_log_loss": "0.25+0x50 0.4+0", "fleet_scored_rows": "50+0"}, None),
        ({"fleet_action_cost": "0.1+0x50 0.2+0"}, "QualityDrop"),
        ({"fleet_action_cost": "0.1+0x50 0.2+0", "fleet_action_cost_standard_error": "0.04+0"}, None),
        ({"fleet_cost_regression": "0+0x60 1+0"}, "QualityDrop"),
        ({'fleet_condition_nodes{condition="model_failing"}': "1+0"}, "NodeCondition"),
        ({'condition{condition="disk_full"}': "1+0"}, "NodeCondition"),
        (
            {'fleet_drifted_towers{input="rsrp"}': "3+0", 'fleet_condition_nodes{condition="input_drift"}': "3+0"},
            "InputDrift",
        ),
        ({"store_has_quorum": "0+0"}, "CoreNodeDown"),
        ({"fleet_low_confidence_total": "0+40000", "fleet_escalated_total": "0+40000"}, "EscalationAvalanche"),
        ({"fleet_connected_machines": "2+0"}, "HubMachineDown"),
        ({"fleet_connected_machines": "1+0"}, "HubUnavailable"),
        ({"fleet_connected_towers": "140+0"}, "TowersDisconnected"),
        ({'fleet_standby_towers{state="active"}': "1+0"}, "TowersOnStandby"),
        ({'fleet_standby_towers{state="unusable"}': "1+0"}, "StandbyUnusable"),
        ({'fleet_standby_towers{state="unusable"}': "0+0x55 1+0"}, None),
        ({"fleet_outdated_towers": "1+0"}, "RolloutStalled"),
        ({"fleet_outbox_deltas": "300+0"}, "DeltaBacklog"),
        ({"fleet_core_budget_ratio": "0.8+0"}, "LinkSaturated"),
        ({"fleet_training_failures_total": "0+1"}, "TrainingFailed"),
        ({"up": "0+0"}, "CoreNodeDown"),
        ({"is_leader": "0+0"}, "NoCoreLeader"),
        ({"fleet_certificate_expiry_timestamp_seconds": f"{29 * 86400}+0"}, "CertificateExpiring"),
        ({"certificate_expiry_timestamp_seconds": f"{29 * 86400}+0"}, "CertificateExpiring"),
    ],
)
def test_each_failure_fires_only_its_alert(tmp_path, overrides, expected_alert):
    input_series = [
        {
            "series": 'up{job="cellcascade-core"}' if name == "up" else f"cellcascade_core_{name}",
            "values": f"{values}x70",
        }
        for name, values in (HEALTHY_SERIES | overrides).items()
    ]
    query = {
        "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": "70m",
        "exp_samples": [{"labels": f'{{alertname="Cellcascade{expected_alert}"}}', "value": 1}]
        if expected_alert
        else [],
    }
    test = {"interval": "1m", "input_series": input_series, "promql_expr_test": [query]}
    (tmp_path / "test.yml").write_text(json.dumps({"rule_files": [str(ALERT_RULES_PATH)], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)
