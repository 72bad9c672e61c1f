# Six agents send their first long prompts within 2 s, to a pool that is far from full.
fleet: {large: 12, small: 48, routers: 2, machines: 12}
duration_s: 40
traffic:
  rate: 60
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 20, burst: {requests: 6, over_s: 2, class: large, key: agents, prompt_tokens: {mean: 40000}, output_tokens: {mean: 100}}}
