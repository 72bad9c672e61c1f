# Half an hour of peak traffic with a cut every three minutes. Add --random-faults, and read resources.csv.
name: soak
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 1800
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 60, curtail: {cut_kw: 1200, for_s: 75}}
  - {at_s: 240, curtail: {cut_kw: 600, for_s: 75}}
  - {at_s: 420, curtail: {cut_kw: 1400, for_s: 75}}
  - {at_s: 600, curtail: {cut_kw: 900, for_s: 75}}
  - {at_s: 780, curtail: {cut_kw: 1200, for_s: 75}}
  - {at_s: 960, curtail: {cut_kw: 300, for_s: 75}}
  - {at_s: 1140, curtail: {cut_kw: 1000, for_s: 75}}
  - {at_s: 1320, curtail: {cut_kw: 1200, for_s: 75}}
  - {at_s: 1500, curtail: {cut_kw: 800, for_s: 75}}
  - {at_s: 1680, curtail: {cut_kw: 1200, for_s: 75}}
