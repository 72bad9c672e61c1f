# A cut of half the site's power, which is more than all its work draws. With five minutes' notice, emptied machines are off by its start.
# They begin to wake when it ends.
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 600
rest_machines: in_cuts
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 90, curtail: {cut_kw: 3300, start_in_s: 310, for_s: 120}}
