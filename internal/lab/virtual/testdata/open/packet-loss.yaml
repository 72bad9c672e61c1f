# Every router loses a tenth of its packets.
fleet: {large: 20, small: 80, routers: 4, machines: 20}
duration_s: 50
traffic:
  rate: 50
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 10, loss: routers, percent: 10}
