# Most machines are cut off, five times. The rest have room for all requests.
fleet: {large: 40, small: 160, routers: 10, machines: 40}
duration_s: 70
traffic:
  rate: 400
  classes: {small: 1}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 30}
  router_skew: 0.6
events:
  - {at_s: 10, isolate: [machine/4-39], from: all, back_after_s: 6}
  - {at_s: 22, isolate: [machine/4-39], from: all, back_after_s: 6}
  - {at_s: 34, isolate: [machine/4-39], from: all, back_after_s: 6}
  - {at_s: 46, isolate: [machine/4-39], from: all, back_after_s: 6}
  - {at_s: 58, isolate: [machine/4-39], from: all, back_after_s: 6}
