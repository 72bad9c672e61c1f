# A cut of about a tenth of the offer, with no fault.
fleet: {large: 100, small: 400, routers: 4, machines: 100}
duration_s: 110
traffic:
  rate: 250
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 60, curtail: {cut_kw: 15, for_s: 45}}
