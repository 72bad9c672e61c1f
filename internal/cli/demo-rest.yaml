# A quiet site, and a ceiling that is under the power of its idle machines.
name: demo-rest
fleet: {large: 24, small: 24, routers: 2, machines: 8}
rest_machines: in_cuts
clock_scale: 5
duration_s: 1150
traffic:
  rate: 2
  classes: {large: 0.5, small: 0.5}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 200, sigma: 0.5, max: 1024}
events:
  - {at_s: 70, curtail: {limit_kw: 50, start_in_s: 180, for_s: 150}}
