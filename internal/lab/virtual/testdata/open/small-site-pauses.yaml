# The site of faults/overload-small-site has one machine after another paused.
fleet: {large: 4, small: 8, routers: 4, machines: 4}
duration_s: 130
traffic:
  rate: 40
  classes: {large: 0.25, small: 0.25, flex: 0.5}
  prompt_tokens: {mean: 2500, sigma: 0.6, max: 5000}
  output_tokens: {mean: 150, sigma: 0.6, max: 300}
events:
  - {at_s: 20, pause: machine/0, back_after_s: 4}
  - {at_s: 34, pause: machine/1, back_after_s: 4}
  - {at_s: 48, pause: machine/2, back_after_s: 4}
  - {at_s: 62, pause: machine/3, back_after_s: 4}
  - {at_s: 76, pause: machine/0, back_after_s: 4}
  - {at_s: 90, pause: machine/1, back_after_s: 4}
  - {at_s: 104, pause: machine/2, back_after_s: 4}
  - {at_s: 118, pause: machine/3, back_after_s: 4}
