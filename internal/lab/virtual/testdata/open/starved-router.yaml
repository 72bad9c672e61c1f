# A site's only router gets the CPU for a fifth of each second.
fleet: {large: 4, small: 16, routers: 1, machines: 4}
duration_s: 25
traffic:
  rate: 10
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 10, pause: router/0, back_after_s: 0.8}
  - {at_s: 11, pause: router/0, back_after_s: 0.8}
  - {at_s: 12, pause: router/0, back_after_s: 0.8}
  - {at_s: 13, pause: router/0, back_after_s: 0.8}
  - {at_s: 14, pause: router/0, back_after_s: 0.8}
