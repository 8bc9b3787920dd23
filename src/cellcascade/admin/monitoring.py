"""The Prometheus configuration of a deployment."""

import json
from pathlib import Path

from cellcascade.config.fleet import Fleet
from cellcascade.config.hosts import format_endpoint

CONFIGURATION_FILE = "prometheus.yml"
ALERT_RULES_PATH = Path(__file__).with_name("alerts.yml")

CONFIGURATION_TEMPLATE = """\
# A core node listens on 127.0.0.1 unless its http_host says otherwise.
global:
  scrape_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: cellcascade-core
    static_configs:
      - targets: {targets}
"""


def is_generated_configuration(text: str) -> bool:
    """Return whether `text` differs from a generated prometheus.yml in nothing but its targets."""
    head = CONFIGURATION_TEMPLATE.partition("{targets}")[0]
    return text.startswith(head) and "\n" not in text[len(head) :].rstrip()


def render_prometheus_files(fleet: Fleet) -> dict[str, str]:
    """Return the files by name. Only core nodes are scraped: a scrape of a tower would bypass its link budget."""
    targets = [
        format_endpoint(core.host if core.http_host in ("0.0.0.0", "::") else core.http_host, core.http_port)
        for core in fleet.cores
        if core.http_port
    ]
    return {
        CONFIGURATION_FILE: CONFIGURATION_TEMPLATE.format(targets=json.dumps(sorted(set(targets)))),
        ALERT_RULES_PATH.name: ALERT_RULES_PATH.read_text(),
    }
