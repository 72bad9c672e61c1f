# Plain chat on data-parallel groups of four ranks: a base for random faults at such a site.
fleet: {large: 1000, group: 4, small: 4000, routers: 40, machines: 1000}
duration_s: 150
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 90, curtail: {cut_kw: 800, for_s: 60}}
