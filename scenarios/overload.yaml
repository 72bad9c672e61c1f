# Three times what the large pool can serve, on top of the reference run's small and flexible traffic.
#
# With these lengths a large instance meets its 50 ms a token up to about 190
# running requests: 3,800 tokens, or 7.7 requests, a second. Use --scale 0.02 on one machine.
name: overload
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 120
traffic:
  rate: 25000
  classes: {large: 0.925, small: 0.04, flex: 0.035}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
