# The production mix at a site that saves power, beside short jobs that can wait. They are what it has to cut.
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 700
between_cuts: save
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  router_skew: 0.6
  clients: {table: ../data/servegen-clients.csv, reasoning_share: 0.2, tool_call_share: 0.2}
extra_traffic:
  - name: jobs
    rate: 1800
    classes: {large: 1, small: 0, flex: 0}
    prompt_tokens: {mean: 2000, sigma: 0}
    output_tokens: {mean: 300, sigma: 0.5}
    max_tokens: 200
    keys: {count: 10, skew: 0.5}
    may_wait_s: 3600
events:
  - {at_s: 420, curtail: {cut_kw: 1100, for_s: 150}}   # the longest answers take minutes to build up
