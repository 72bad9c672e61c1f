# A site that saves power has promised nothing, and gets two minutes' notice of a cut.
duration_s: 400
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
between_cuts: save
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 150, curtail: {cut_kw: 1000, for_s: 60, start_in_s: 120}}
