# A full pool of four machines loses two.
fleet: {large: 4, small: 4, routers: 2, machines: 4}
duration_s: 45
traffic:
  rate: 30
  classes: {large: 1}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 1000}
  max_tokens: 1000
events:
  - {at_s: 40, kill: machine/0-1}
