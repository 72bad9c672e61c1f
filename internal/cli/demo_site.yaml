# One site of the demo's fleet. It is busy, none of its requests is flexible, and most may run anywhere.
fleet: {large: 12, small: 8, routers: 2, machines: 2}
duration_s: 125
traffic:
  rate: 24
  classes: {large: 0.7, small: 0.3, flex: 0}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 300, sigma: 0.5, max: 1024}
  keys: {count: 30}
  may_run_in: {site: 0.1, area: 0.1, any: 0.8}
