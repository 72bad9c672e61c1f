# Answers that last minutes, at the reference run's token rate.
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 890
traffic:
  rate: 250
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 5000, sigma: 0.5, max: 10240}
  router_skew: 0.6
events:
  - {at_s: 400, curtail: {cut_kw: 1200, for_s: 400}}
