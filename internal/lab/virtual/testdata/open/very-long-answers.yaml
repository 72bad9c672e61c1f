# After ordinary traffic, a few requests with no max_tokens get answers of almost half a context.
fleet: {large: 2, small: 8, routers: 2, machines: 2}
duration_s: 50
traffic:
  rate: 2
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 30, burst: {requests: 28, over_s: 2, class: large, prompt_tokens: {mean: 50}, output_tokens: {mean: 60000}}}
