# One rack after another is cut off for 0.45 s, while it has long contexts.
fleet: {large: 60, small: 240, routers: 4, machines: 60}
duration_s: 30
traffic:
  rate: 30
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 5, burst: {requests: 50, over_s: 3, class: large, prompt_tokens: {mean: 40000}, output_tokens: {mean: 2000}}}
  - {at_s: 15, isolate: rack/0, back_after_s: 0.45}
  - {at_s: 17, isolate: rack/1, back_after_s: 0.45}
  - {at_s: 19, isolate: rack/2, back_after_s: 0.45}
  - {at_s: 21, isolate: rack/3, back_after_s: 0.45}
  - {at_s: 23, isolate: rack/4, back_after_s: 0.45}
