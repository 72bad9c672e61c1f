# The whole network holds every packet between routers and gates for 6 s.
fleet: {large: 8, small: 32, routers: 2, machines: 8}
duration_s: 30
traffic:
  rate: 20
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 15, isolate: router/0-1, back_after_s: 6}
