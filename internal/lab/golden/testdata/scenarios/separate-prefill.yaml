# The production mix on prefill workers and groups, with a cut and the loss of a machine.
fleet: {large: 1000, prefill: 200, group: 8, small: 4000, routers: 8, machines: 1000}
duration_s: 110
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  router_skew: 0.6
  clients: {table: ../../../../../scenarios/data/servegen-clients.csv, reasoning_share: 0.2, tool_call_share: 0.2}
events:
  - {at_s: 60, curtail: {cut_kw: 800, for_s: 35}}
  - {at_s: 80, kill: machine/0, back_after_s: 10}
