# The site's connection lets its power rise by 6 kW a second, so the release of a deep cut takes four minutes and not one.
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 520
ramp_up_kw_per_s: 6
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 180, curtail: {cut_kw: 1200, for_s: 60}}   # it takes two minutes to ramp up from the start
