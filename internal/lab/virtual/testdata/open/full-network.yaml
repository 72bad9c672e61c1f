# The only router's network is suddenly far too small for its clients.
fleet: {large: 40, small: 160, routers: 1, machines: 40}
duration_s: 60
traffic:
  rate: 100
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 15, cap: router/0, packets_s: 300}
