# The production mix on 200 prefill workers and 100 data-parallel groups of eight ranks.
fleet: {large: 1000, prefill: 200, group: 8, small: 4000, routers: 40, machines: 1000}
duration_s: 575
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  router_skew: 0.6
  clients: {table: data/servegen-clients.csv, reasoning_share: 0.2, tool_call_share: 0.2}
events:
  - {at_s: 420, curtail: {cut_kw: 950, for_s: 150}}   # about all that there is at 10 s
