# Prometheus rules for one site. docs/monitoring.md says what to do about each alert.
groups:
  - name: ebbgate
    interval: 5s
    rules:
      # The cut that the site has promised the grid: its commitment_kw, unless you put other watts here.
      - record: ebbgate:commitment_watts
        expr: max(ebbgate_commitment_watts)

      - alert: EbbgateShortfall
        expr: max(ebbgate_shortfall_watts) > 0
        labels: {severity: critical}
        annotations:
          summary: "The cut in force is short by {{ $value | humanize }}W."

      - alert: EbbgateAreaShortfall
        expr: max(ebbgate_area_shortfall_watts) > 100 # A silent site that is only held to its baseline lacks 1 W.
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "A call for an area is short by {{ $value | humanize }}W."

      - alert: EbbgateLimitPassed
        expr: max by (feed) (ebbgate_limit_shortfall_watts) > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: '{{ with $labels.feed }}The feed {{ . }}{{ else }}The site{{ end }} is {{ $value | humanize }}W over its limit.'

      - alert: EbbgatePeerProblems
        expr: max(ebbgate_peer_problems) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Work cannot be sent to {{ $value }} other sites."

      - alert: EbbgateOfferBelowCommitment
        expr: max(ebbgate_available_watts) < max(ebbgate:commitment_watts) and (max(ebbgate_state{state="normal"}) == 1 or max(ebbgate_slack) == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value | humanize }}W is on offer, which is less than the site has promised."

      - alert: EbbgateNoLeader
        expr: absent(ebbgate_controller_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No controller is planning, so no command can be taken and no delivery confirmed."

      - alert: EbbgateKeyTableDown
        expr: max(ebbgate_key_table_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The key table has no leader, so callers' own idempotency keys are refused."

      - alert: EbbgateGridPollFailing
        expr: max(ebbgate_grid_poll_age_seconds) > 60
        labels: {severity: critical}
        annotations:
          summary: "The grid's events were last read {{ $value | humanizeDuration }} ago, so a call could be missed."

      - alert: EbbgateGridEventUnusable
        expr: max(ebbgate_grid_unusable_events) > 0
        labels: {severity: critical}
        annotations:
          summary: "The grid has sent an event that Ebbgate cannot act on."

      - alert: EbbgateGridReportsFailing
        expr: sum(increase(ebbgate_grid_failures_total{call="report"}[10m])) > 2
        labels: {severity: warning}
        annotations:
          summary: "Reports to the grid are failing."

      - alert: EbbgateMeterBad
        expr: max by (state) (ebbgate_meter_state{state!="ok"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The facility meter is {{ $labels.state }}, so power figures come from the model alone."

      # A dead node leaves the roster after 60 s, so the alert must outlast its silence.
      - alert: EbbgateNodesSilent
        expr: max_over_time(max(ebbgate_silent_nodes)[3m:5s]) and sum_over_time((max(ebbgate_silent_nodes) > bool 0)[3m:5s]) >= 9
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} gates or routers have stopped reporting."

      - alert: EbbgateGatesAbsent
        expr: max(ebbgate_absent_gates) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} gates with certificate files have left, and have not returned."

      - alert: EbbgateNodesOnOldPlan
        expr: max(ebbgate_old_plan_nodes) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} gates or routers report, but get no new plans."

      - alert: EbbgatePowerHookSilent
        expr: max(ebbgate_power_hook_silent) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The power hook does not answer, so no machine can be rested, or woken ahead of its time."

      - alert: EbbgateMachinesStuck
        expr: max(ebbgate_rest_machines{state="stuck"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} machines have not come back from a rest."

      - alert: EbbgateEnginesDown
        expr: sum by (pool) (ebbgate_instances{activity="down"}) / sum by (pool) (ebbgate_instances) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the {{ $labels.pool }} pool is down."

      - alert: EbbgateRefusingRequests
        expr: sum(rate(ebbgate_router_refusals_total{reason!~"key_cap|context"}[2m])) / sum(rate(ebbgate_router_requests_total[2m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests are refused for lack of room or CPU."

      - alert: EbbgateRequestsFailing
        expr: sum(increase(ebbgate_router_requests_total{outcome="failed"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Accepted requests have ended in an error."

      - alert: EbbgateAnswersLate
        expr: sum(rate(ebbgate_router_late_total[5m])) / sum(rate(ebbgate_router_requests_total{outcome="completed"}[5m])) > 0.001
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of answers miss their latency target."

      - alert: EbbgateNetworkCongested
        expr: max by (instance) (avg_over_time(ebbgate_router_network_queue_seconds[5m])) > 0.008
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Data waits {{ $value | humanizeDuration }} in the network of {{ $labels.instance }}, which refuses new requests from 30ms."

      - alert: EbbgateShortOfCPU
        expr: avg_over_time(ebbgate_lag_seconds[5m]) > 0.005
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Data waits {{ $value | humanizeDuration }} for the CPU of {{ $labels.instance }}, which refuses new requests from 10ms."

      - alert: EbbgateControllerUnfed
        expr: ebbgate_controller_plan_age_seconds > 10 and on () max(ebbgate_controller_leader) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets no plans from the leader."

      - alert: EbbgatePlanningSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(ebbgate_controller_plan_seconds_bucket[5m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The leader spends over half of each period on planning."

      - alert: EbbgateNodeUnreachable
        # While machines rest, EbbgateNodesSilent watches the gates.
        expr: up{job=~"ebbgate.*"} == 0 unless (up{job=~".*gates"} and on () sum(ebbgate_rest_machines{state!~"closing|clearing"}) > 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot reach {{ $labels.instance }}."

      - alert: EbbgateCertificateExpiring
        expr: count(ebbgate_certificate_expiry_timestamp_seconds - time() < 30 * 86400)
        labels: {severity: warning}
        annotations:
          summary: "The certificates of {{ $value }} nodes expire within 30 days."

      - alert: EbbgateNodeProblems
        expr: count(ebbgate_node_problems > 0)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes cannot take up their config or renew their certificate."

      - alert: EbbgateAcceleratorPowerSlow
        expr: count(ebbgate_gate_accelerator_power_too_slow == 1)
        for: 10m
        labels: {severity: info}
        annotations:
          summary: "Accelerator power refreshes too slowly to use on {{ $value }} machines."
