# Routers, machines and controllers fail in a cut. The drill gives half of the requests a caller's key.
fleet: {large: 1000, small: 4000, routers: 6, machines: 1000}
duration_s: 130
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  tool_calls: {share: 0.2, tokens: 100}
  router_skew: 0.6
events:
  - {at_s: 20, kill: router/0, back_after_s: 10}
  - {at_s: 35, pause: router/1, back_after_s: 5}
  - {at_s: 50, curtail: {cut_kw: 1000, for_s: 60}}
  - {at_s: 60, kill: machine/1, back_after_s: 20}
  - {at_s: 60, kill: router/0, back_after_s: 10}
  - {at_s: 75, pause: machine/2, back_after_s: 5}
  - {at_s: 85, kill: controller/leader, back_after_s: 10}
  - {at_s: 95, isolate: [router/1], from: machines, back_after_s: 10}
  - {at_s: 110, slow: machine/3, factor: 2, back_after_s: 10}
