# A quiet site, and a cut that is deeper than all its work.
name: demo-rest
fleet: {large: 8, small: 8, routers: 2, machines: 8}
rest_machines: in_cuts
clock_scale: 5
duration_s: 1150
traffic:
  rate: 2
  classes: {large: 0.5, small: 0.5}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 200, sigma: 0.5, max: 1024}
events:
  - {at_s: 90, curtail: {cut_kw: 9, for_s: 300}}
