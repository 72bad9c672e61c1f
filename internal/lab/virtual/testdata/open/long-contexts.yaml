# Two machines are killed under answers with contexts of 80,000 tokens.
fleet: {large: 8, small: 8, routers: 2, machines: 8}
duration_s: 30
traffic:
  rate: 1
  classes: {small: 1}
  prompt_tokens: {mean: 100}
  output_tokens: {mean: 100}
events:
  - {at_s: 5, burst: {requests: 8, over_s: 2, class: large, prompt_tokens: {mean: 80000}, output_tokens: {mean: 1000}}}
  - {at_s: 20, kill: machine/0-1}
