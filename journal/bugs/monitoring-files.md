# A late verdict raised no alert, and the scrape targets were never updated

Found by a model that read the monitoring files.

**Cause.** `CanaryRolledBack` compared the time of the generation's commit with the last hour. Only `init` wrote `prometheus.yml`, so
a later `http_host` did not reach it.

**Fix.** The alert also fires for a failed generation that the core did not report an hour earlier. `fleet split` and the other
commands update the targets, unless the operator has edited the rest of the file.

**Cost.** An existing deployment keeps its `alerts.yml`, because operators edit it; `init` writes the new rule.

**Test.** tests/admin/test_alerts.py, and `test_scrape_targets_follow_the_fleet_file_unless_the_configuration_is_edited` in
tests/admin/test_deployment.py.
