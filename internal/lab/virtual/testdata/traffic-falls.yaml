# All controllers die before a scheduled cut, and traffic then halves.
fleet: {large: 100, small: 400, routers: 4, machines: 100}
duration_s: 130
traffic:
  rate: 250
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 40, curtail: {cut_kw: 100, for_s: 55, start_in_s: 35}}
  - {at_s: 42, kill: controllers}
  - {at_s: 45, traffic: {rate: 125}}
