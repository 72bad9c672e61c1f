# The leader's disk turns slow. Just after, a command comes, and whoever then leads is paused.
fleet: {large: 40, small: 160, routers: 12, machines: 40, controllers: 3}
duration_s: 75
traffic:
  rate: 100
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 48.9, slow_disk: controller/leader, delay_ms: 1876, back_after_s: 20}
  - {at_s: 50, curtail: {cut_kw: 48, for_s: 20}}
  - {at_s: 50, pause: controller/leader, back_after_s: 7.3}
