# Six times the traffic, and answers of twice the length, come together.
fleet: {large: 4, small: 16, routers: 2, machines: 4}
duration_s: 65
traffic:
  rate: 10
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 40, traffic: {rate: 60, output_tokens: {mean: 1000, sigma: 0.5, max: 10000}}}
