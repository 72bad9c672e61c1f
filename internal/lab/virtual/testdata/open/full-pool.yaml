# A pool of four machines is full of long answers, and loses one.
fleet: {large: 4, small: 4, routers: 2, machines: 4}
duration_s: 110
traffic:
  rate: 8
  classes: {large: 1}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 5000}
  max_tokens: 5000
events:
  - {at_s: 100, kill: machine/0}
