# promtool test rules deploy/alerts_test.yaml
# In each test the first 20 minutes are healthy, or only look like the trouble, and the next 20 are not.
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'ebbgate_shortfall_watts', values: 0x19 150000x20}
    alert_rule_test:
      - {alertname: EbbgateShortfall, eval_time: 19m}
      - alertname: EbbgateShortfall
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The cut in force is short by 150kW."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_available_watts', values: 1300000x19 900000x20}
      - {series: 'ebbgate_commitment_watts', values: 1200000x40}
      - {series: 'ebbgate_state{state="normal"}', values: 0x9 1x30}
    alert_rule_test:
      - {alertname: EbbgateOfferBelowCommitment, eval_time: 19m}
      - alertname: EbbgateOfferBelowCommitment
        eval_time: 22m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Only 900kW is on offer, which is less than the site has promised."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_available_watts', values: 900000x40}
      - {series: 'ebbgate_commitment_watts', values: 1200000x40}
      - {series: 'ebbgate_state{state="normal"}', values: 0x40}
      - {series: 'ebbgate_slack', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: EbbgateOfferBelowCommitment, eval_time: 19m}
      - alertname: EbbgateOfferBelowCommitment
        eval_time: 22m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Only 900kW is on offer, which is less than the site has promised."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_controller_leader{instance="a"}', values: 1x9 0x30}
      - {series: 'ebbgate_controller_leader{instance="b"}', values: 0x9 1x9 0x20}
    alert_rule_test:
      - {alertname: EbbgateNoLeader, eval_time: 19m}
      - alertname: EbbgateNoLeader
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No controller is planning, so no command can be taken and no delivery confirmed."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_key_table_leader{instance="a"}', values: 1x9 0x30}
      - {series: 'ebbgate_key_table_leader{instance="b"}', values: 0x9 1x9 0x20}
    alert_rule_test:
      - {alertname: EbbgateKeyTableDown, eval_time: 19m}
      - alertname: EbbgateKeyTableDown
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The key table has no leader, so callers' own idempotency keys are refused."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_grid_poll_age_seconds', values: 5x19 300x20}
    alert_rule_test:
      - {alertname: EbbgateGridPollFailing, eval_time: 19m}
      - alertname: EbbgateGridPollFailing
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The grid's events were last read 5m 0s ago, so a call could be missed."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_grid_unusable_events', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: EbbgateGridEventUnusable, eval_time: 19m}
      - alertname: EbbgateGridEventUnusable
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The grid has sent an event that Ebbgate cannot act on."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_grid_failures_total{call="report"}', values: 0x9 1x9 2+1x20}
      - {series: 'ebbgate_grid_failures_total{call="poll"}', values: 0+1x40}
    alert_rule_test:
      - {alertname: EbbgateGridReportsFailing, eval_time: 19m}
      - alertname: EbbgateGridReportsFailing
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Reports to the grid are failing."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_meter_state{state="ok"}', values: 1x19 0x20}
      - {series: 'ebbgate_meter_state{state="frozen"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: EbbgateMeterBad, eval_time: 19m}
      - alertname: EbbgateMeterBad
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: warning, state: frozen}
            exp_annotations: {summary: "The facility meter is frozen, so power figures come from the model alone."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_silent_nodes', values: 0x13 1 1 0x3 3x20}
    alert_rule_test:
      - {alertname: EbbgateNodesSilent, eval_time: 19m}
      - alertname: EbbgateNodesSilent
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "3 gates or routers have stopped reporting."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_absent_gates', values: 0x13 1 1 0x3 3x20}
    alert_rule_test:
      - {alertname: EbbgateGatesAbsent, eval_time: 19m}
      - alertname: EbbgateGatesAbsent
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "3 gates with certificate files have left, and have not returned."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_old_plan_nodes', values: 0x19 2x20}
    alert_rule_test:
      - {alertname: EbbgateNodesOnOldPlan, eval_time: 19m}
      - alertname: EbbgateNodesOnOldPlan
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "2 gates or routers report, but get no new plans."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_instances{pool="large",activity="down"}', values: 2x19 10x20}
      - {series: 'ebbgate_instances{pool="large",activity="open"}', values: 98x19 90x20}
    alert_rule_test:
      - {alertname: EbbgateEnginesDown, eval_time: 19m}
      - alertname: EbbgateEnginesDown
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: warning, pool: large}
            exp_annotations: {summary: "10% of the large pool is down."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_router_refusals_total{reason="batch"}', values: 0x19 60+60x20}
      - {series: 'ebbgate_router_refusals_total{reason="key_cap"}', values: 0+100x40}
      - {series: 'ebbgate_router_requests_total', values: 0+600x40}
    alert_rule_test:
      - {alertname: EbbgateRefusingRequests, eval_time: 19m}
      - alertname: EbbgateRefusingRequests
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "10% of requests are refused for lack of room or CPU."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_router_requests_total{outcome="failed"}', values: 0x19 1+1x20}
      - {series: 'ebbgate_router_requests_total{outcome="completed"}', values: 0+100x40}
    alert_rule_test:
      - {alertname: EbbgateRequestsFailing, eval_time: 19m}
      - alertname: EbbgateRequestsFailing
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Accepted requests have ended in an error."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_router_late_total', values: 0x19 6+6x20}
      - {series: 'ebbgate_router_requests_total{outcome="completed"}', values: 0+600x40}
      - {series: 'ebbgate_router_network_queue_seconds{instance="a",to="gates"}', values: 0.001x19 0.05x20}
    alert_rule_test:
      - {alertname: EbbgateNetworkCongested, eval_time: 19m}
      - alertname: EbbgateNetworkCongested
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Data waits 50ms in the network of a, which refuses new requests from 30ms."}
      - {alertname: EbbgateAnswersLate, eval_time: 19m}
      - alertname: EbbgateAnswersLate
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "1% of answers miss their latency target."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_controller_plan_age_seconds{instance="b"}', values: 0x9 60x30}
      - {series: 'ebbgate_controller_leader{instance="a"}', values: 1x9 0x9 1x20}
    alert_rule_test:
      - {alertname: EbbgateControllerUnfed, eval_time: 19m}
      - alertname: EbbgateControllerUnfed
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: "b gets no plans from the leader."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_controller_plan_seconds_bucket{le="0.1"}', values: 0+300x19 5700x20}
      - {series: 'ebbgate_controller_plan_seconds_bucket{le="0.2"}', values: 0+300x40}
      - {series: 'ebbgate_controller_plan_seconds_bucket{le="+Inf"}', values: 0+300x40}
    alert_rule_test:
      - {alertname: EbbgatePlanningSlow, eval_time: 19m}
      - alertname: EbbgatePlanningSlow
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The leader spends over half of each period on planning."}

  - interval: 1m
    input_series:
      - {series: 'up{job="ebbgate",instance="b"}', values: 1x19 0x20}
      - {series: 'up{job="other",instance="c"}', values: 0x40}
    alert_rule_test:
      - {alertname: EbbgateNodeUnreachable, eval_time: 19m}
      - alertname: EbbgateNodeUnreachable
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: warning, job: ebbgate, instance: b}
            exp_annotations: {summary: "Prometheus cannot reach b."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_certificate_expiry_timestamp_seconds{instance="a"}', values: 2593500x40}
      - {series: 'ebbgate_certificate_expiry_timestamp_seconds{instance="b"}', values: 2593500x40}
      - {series: 'ebbgate_certificate_expiry_timestamp_seconds{instance="c"}', values: 9000000x40}
    alert_rule_test:
      - {alertname: EbbgateCertificateExpiring, eval_time: 19m}
      - alertname: EbbgateCertificateExpiring
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The certificates of 2 nodes expire within 30 days."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_node_problems{instance="a"}', values: 0x19 2x20}
      - {series: 'ebbgate_node_problems{instance="b"}', values: 0x40}
    alert_rule_test:
      - {alertname: EbbgateNodeProblems, eval_time: 25m}
      - alertname: EbbgateNodeProblems
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "1 nodes cannot take up their config or renew their certificate."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_gate_accelerator_power_too_slow{instance="a"}', values: 0x19 1x20}
      - {series: 'ebbgate_gate_accelerator_power_too_slow{instance="b"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: EbbgateAcceleratorPowerSlow, eval_time: 19m}
      - alertname: EbbgateAcceleratorPowerSlow
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: info}
            exp_annotations: {summary: "Accelerator power refreshes too slowly to use on 2 machines."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_lag_seconds{instance="gpu-017"}', values: 0.001x15 0.015 0.001x2 0.008x20}
      - {series: 'ebbgate_lag_seconds{instance="rtr-1"}', values: 0.003x40}
    alert_rule_test:
      - {alertname: EbbgateShortOfCPU, eval_time: 19m}
      - alertname: EbbgateShortOfCPU
        eval_time: 39m
        exp_alerts:
          - exp_labels: {severity: warning, instance: gpu-017}
            exp_annotations: {summary: "Data waits 8ms for the CPU of gpu-017, which refuses new requests from 10ms."}

  - interval: 1m
    input_series:
      - {series: ebbgate_area_shortfall_watts, values: 1x4 250000x5}
      - {series: ebbgate_peer_problems, values: 0 1 0 0 0 2x5}
    alert_rule_test:
      - {alertname: EbbgateAreaShortfall, eval_time: 4m}
      - {alertname: EbbgatePeerProblems, eval_time: 110s}
      - alertname: EbbgateAreaShortfall
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A call for an area is short by 250kW."}
      - alertname: EbbgatePeerProblems
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Work cannot be sent to 2 other sites."}

  # Dead nodes are silent for only a minute, and then leave the roster.
  - interval: 15s
    input_series:
      - {series: 'ebbgate_silent_nodes', values: 0x39 3x3 0x40}
    alert_rule_test:
      - alertname: EbbgateNodesSilent
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "3 gates or routers have stopped reporting."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_limit_shortfall_watts{feed="ups-a"}', values: 0x9 2000x9}
      - {series: 'ebbgate_limit_shortfall_watts', values: 0x9 5000x9}
    alert_rule_test:
      - {alertname: EbbgateLimitPassed, eval_time: 9m}
      - alertname: EbbgateLimitPassed
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical, feed: ups-a}
            exp_annotations: {summary: "The feed ups-a is 2kW over its limit."}
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The site is 5kW over its limit."}

  - interval: 1m
    input_series:
      - {series: 'ebbgate_power_hook_silent', values: 0x9 1x9}
      - {series: 'ebbgate_rest_machines{state="off"}', values: 4x19}
      - {series: 'ebbgate_rest_machines{state="stuck"}', values: 0x9 2x9}
      - {series: 'up{job="ebbgate-gates",instance="resting"}', values: 0x19}
      - {series: 'up{job="ebbgate-routers",instance="dead"}', values: 0x19}
    alert_rule_test:
      - {alertname: EbbgatePowerHookSilent, eval_time: 9m}
      - {alertname: EbbgateMachinesStuck, eval_time: 9m}
      - alertname: EbbgatePowerHookSilent
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The power hook does not answer, so no machine can be rested, or woken ahead of its time."}
      - alertname: EbbgateMachinesStuck
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "2 machines have not come back from a rest."}
      - alertname: EbbgateNodeUnreachable
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, job: ebbgate-routers, instance: dead}
            exp_annotations: {summary: "Prometheus cannot reach dead."}
