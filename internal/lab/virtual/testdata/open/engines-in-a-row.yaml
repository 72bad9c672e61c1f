# Engines freeze in turn, each lot as answers reach it from the lot before.
fleet: {large: 20, small: 80, routers: 4, machines: 20}
duration_s: 25
traffic:
  rate: 25
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 15.0, pause: instance/large/0-2}
  - {at_s: 16.4, pause: instance/large/3-5}
  - {at_s: 17.8, pause: instance/large/6-8}
  - {at_s: 19.2, pause: instance/large/9-11}
