# Answers become five times longer, so that relaying them takes more and more CPU.
name: starve
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 70
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 15, traffic: {output_tokens: {mean: 2500, sigma: 0.5, max: 5000}}}
