# Noon: beside answers of a few tokens, one big tenant's reasoning runs for a minute and more.
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 360
traffic:
  rate: 1550
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  router_skew: 0.6
  clients:
    table: ../data/synthetic-clients.csv
    reasoning_share: 0.19
    tool_call_share: 0.2
    lengthen: {at_s: 0, client: reasoning-1, factor: 2.5}
events:
  - {at_s: 300, curtail: {cut_kw: 700, for_s: 60}}
