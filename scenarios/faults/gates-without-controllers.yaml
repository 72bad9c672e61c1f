# Every gate loses the controllers for a minute of a cut, while routers reach both.
name: gates-without-controllers
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 530
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  router_skew: 0.6
  clients: {table: ../data/servegen-clients.csv, reasoning_share: 0.2, tool_call_share: 0.2}
events:
  - {at_s: 420, curtail: {cut_kw: 1000, for_s: 105}}
  - {at_s: 450, isolate: machines, from: controllers, back_after_s: 60}
