# Ten times Larkspur, for virtual time.
fleet: {large: 10000, small: 40000, routers: 400, machines: 10000}
duration_s: 150
traffic:
  rate: 25000
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 90, curtail: {cut_kw: 12000, for_s: 60}}
