# Every controller and router, and a tenth of the gates at a time, is restarted with SIGTERM during a cut.
name: rolling-restart
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 150
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 50, curtail: {cut_kw: 1200, for_s: 100}}
  - {at_s: 60, stop: controller/0, back_after_s: 1}
  - {at_s: 60, stop: router/0-9, back_after_s: 1}
  - {at_s: 60, stop: machine/10%, back_after_s: 1}
  - {at_s: 85, stop: controller/1, back_after_s: 1}
  - {at_s: 85, stop: router/10-24, back_after_s: 1}
  - {at_s: 85, stop: machine/10%, back_after_s: 1}
  - {at_s: 110, stop: controller/2, back_after_s: 1}
  - {at_s: 110, stop: router/25-39, back_after_s: 1}
  - {at_s: 110, stop: machine/10%, back_after_s: 1}
