# The hardest case of it: every new answer is 5,000 tokens, so none ends early.
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 390
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 90, curtail: {cut_kw: 1500, for_s: 300}}
  - {at_s: 130, traffic: {output_tokens: {mean: 5000, sigma: 0}}}
