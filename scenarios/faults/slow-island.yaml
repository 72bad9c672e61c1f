# Routers whose network is already slow end up on an island: cut off both ways, then one way and the other.
name: slow-island
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 75
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 10, delay: router/1, delay_ms: 95, back_after_s: 60}
  - {at_s: 16, isolate: [router/1, machine/10%], from: all, back_after_s: 9}
  - {at_s: 36, isolate: [router/1, machine/10%], from: all, one_way: in, back_after_s: 9}
  - {at_s: 56, isolate: [router/1, machine/10%], from: all, one_way: out, back_after_s: 9}
