# scenario.yaml with a deeper command. HAProxy cuts as deep as it can whatever it is told; Ebbgate must be asked.
name: larkspur-peak-short
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 100
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 60, curtail: {cut_kw: 1600, for_s: 40}}
