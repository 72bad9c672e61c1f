# Three times the large pool's capacity, with answers that last minutes: KV memory is the limit.
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 420
traffic:
  rate: 2400
  classes: {large: 0.95, small: 0.05, flex: 0}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 5000, sigma: 0.5, max: 10240}
  router_skew: 0.6
