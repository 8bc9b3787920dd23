# Prometheus alert rules for the metrics of the core sites. docs/runbook.md has a section for each alert.
# Both sites report the whole fleet, so the expressions take the maximum over the sites.
groups:
  - name: cellcascade
    rules:
      - alert: CellcascadeLateEscalations
        expr: |
          max by (hub) (
            rate(cellcascade_core_fleet_escalated_total[5m]) / rate(cellcascade_core_fleet_low_confidence_total[5m])
          ) < 0.99
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Less than 99% of the escalations of hub {{ $labels.hub }} are answered in time."

      - alert: CellcascadeLateLocalDecisions
        expr: |
          max by (hub) (
            rate(cellcascade_core_fleet_fallbacks_total{reason="local_deadline"}[5m])
            / ignoring (reason) rate(cellcascade_core_fleet_decisions_total[5m])
          ) > 0.01
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The towers of hub {{ $labels.hub }} compute more than 1% of their own answers too late."

      - alert: CellcascadeTowersOverloaded
        expr: |
          max by (hub) (
            rate(cellcascade_core_fleet_shed_rows_total[5m]) / rate(cellcascade_core_fleet_decisions_total[5m])
          ) > 0.001
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Towers of hub {{ $labels.hub }} lack the CPU for their load, and shed rows."
          description: "`cellcascade status {{ $labels.hub }}` lists them."

      - alert: CellcascadeEscalationAvalanche
        expr: |
          max by (hub) (
            rate(cellcascade_core_fleet_low_confidence_total[2m]) / rate(cellcascade_core_fleet_decisions_total[2m])
          ) > 0.2
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "More than 20% of the decisions of hub {{ $labels.hub }} have low confidence."

      - alert: CellcascadeHubMachineDown
        expr: max by (hub) (cellcascade_core_fleet_connected_machines) == 2
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "One machine of hub {{ $labels.hub }} does not report."

      - alert: CellcascadeHubUnavailable
        expr: max by (hub) (cellcascade_core_fleet_connected_machines) < 2
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Hub {{ $labels.hub }} has lost two machines or its link to the core."

      - alert: CellcascadeTowersOnStandby
        expr: max by (hub) (cellcascade_core_fleet_standby_towers{state="active"}) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} towers of hub {{ $labels.hub }} run on their standby hubs."
          description: "`cellcascade status standby_active` lists them."

      - alert: CellcascadeStandbyUnusable
        expr: max by (hub) (cellcascade_core_fleet_standby_towers{state="unusable"}) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} towers of hub {{ $labels.hub }} have a standby hub that is too far or down."
          description: "`cellcascade status standby_unusable` lists them."

      - alert: CellcascadeTowersDisconnected
        expr: max by (hub) (cellcascade_core_fleet_connected_towers / cellcascade_core_fleet_towers) < 0.95
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "More than 5% of the towers of hub {{ $labels.hub }} do not report."

      - alert: CellcascadeRolloutStalled
        expr: max by (hub) (cellcascade_core_fleet_outdated_towers) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Connected towers of hub {{ $labels.hub }} have been behind the release for 30 minutes."

      - alert: CellcascadeDeltaBacklog
        expr: max by (hub) (cellcascade_core_fleet_outbox_deltas / cellcascade_core_fleet_connected_towers) > 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Hub {{ $labels.hub }} does not acknowledge its towers' deltas."

      - alert: CellcascadeTrainingFailed
        expr: max by (hub) (increase(cellcascade_core_fleet_training_failures_total[1h])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Training failed on a tower of hub {{ $labels.hub }} in the last hour."

      - alert: CellcascadeLinkSaturated
        expr: |
          max by (hub) (cellcascade_core_fleet_access_budget_ratio) > 0.8
          or max by (hub) (cellcascade_core_fleet_core_budget_ratio) > 0.7
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "A link of hub {{ $labels.hub }} has been close to its budget for 30 minutes."

      - alert: CellcascadeCoreNodeDown
        expr: up{job="cellcascade-core"} == 0 or cellcascade_core_store_has_quorum == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Core node {{ $labels.instance }} is down or cut off from the other core nodes."

      - alert: CellcascadeNoCoreLeader
        expr: absent(cellcascade_core_is_leader == 1)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No core site leads, so publishing and rollback are unavailable."

      - alert: CellcascadeCanaryRolledBack
        # The timestamp is that of the commit. The second term covers a verdict that comes more than an hour later.
        expr: |
          time() - max by (generation, verdict, reason) (cellcascade_core_failed_generation_timestamp_seconds) < 3600
          or (
            max by (generation, verdict, reason) (cellcascade_core_failed_generation_timestamp_seconds)
            unless on (generation) last_over_time(cellcascade_core_failed_generation_timestamp_seconds[1d] offset 1h)
            and on () last_over_time(cellcascade_core_is_leader[1d] offset 1h)
          )
        labels: { severity: warning }
        annotations:
          summary: "Generation {{ $labels.generation }} is {{ $labels.verdict }}: {{ $labels.reason }}"

      - alert: CellcascadeClientErrors
        expr: |
          max by (hub) (
            sum without (kind) (rate(cellcascade_core_fleet_client_errors_total[2m]))
            / rate(cellcascade_core_fleet_decisions_total[2m])
          ) > 0.001
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: "More than 0.1% of the requests to the towers of hub {{ $labels.hub }} fail."

      - alert: CellcascadeQualityDrop
        # The first term is the comparison of each generation with its baseline, on the same outcomes. The others also
        # show drift. Scores restart with each generation, so the medians ignore its first few outcomes.
        expr: |
          max by (hub, model, decision_type) (cellcascade_core_fleet_cost_regression) == 1
          or max by (hub, model, decision_type) (
            quantile_over_time(0.5, cellcascade_core_fleet_action_cost[10m])
            - 3 * quantile_over_time(0.5, cellcascade_core_fleet_action_cost_standard_error[10m])
            > 1.25 * quantile_over_time(0.5, cellcascade_core_fleet_action_cost[1d])
          )
          or max by (hub, model) (
            quantile_over_time(0.5, cellcascade_core_fleet_log_loss[10m])
            / quantile_over_time(0.5, cellcascade_core_fleet_log_loss[1d])
            and max_over_time(cellcascade_core_fleet_scored_rows[10m]) >= 1000
          ) > 1.25
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: >-
            At hub {{ $labels.hub }}, the {{ $labels.model }} model's
            {{ if $labels.decision_type }}{{ $labels.decision_type }} actions cost more{{ else }}log loss is higher{{ end }} than before.

      - alert: CellcascadeNodeCondition
        expr: max by (hub, condition) (cellcascade_core_fleet_condition_nodes{condition!="input_drift"}) or cellcascade_core_condition
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.condition }} on {{ $value }} nodes of {{ $labels.hub }}{{ $labels.instance }}."
          description: "`cellcascade status {{ $labels.condition }}` prints each node's explanation."

      - alert: CellcascadeInputDrift
        expr: max by (input) (cellcascade_core_fleet_drifted_towers)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The input {{ $labels.input }} has drifted on {{ $value }} towers."
          description: "`cellcascade status input_drift` lists the towers, with the actual and the expected values."

      - alert: CellcascadeLearningStalled
        expr: max(changes(cellcascade_core_head_generation[1h])) == 0 unless max(cellcascade_core_releases_paused) == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The core has stopped committing generations, although releases are not paused."

      - alert: CellcascadeCertificateExpiring
        expr: |
          min by (hub) (cellcascade_core_fleet_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
          or cellcascade_core_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A certificate of {{ $labels.hub }}{{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
