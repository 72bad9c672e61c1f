# A busy afternoon: most of the large pool's answers are under ten tokens, and reasoning is most of its work.
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 360
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  router_skew: 0.6
  clients:
    table: ../data/synthetic-clients.csv
    reasoning_share: 0.13
    tool_call_share: 0.2
events:
  - {at_s: 300, curtail: {cut_kw: 700, for_s: 60}}
