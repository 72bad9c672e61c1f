# A flexible connection's ceilings, all given ahead as `ebbgate schedule` gives them, with three minutes standing for each hour.
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 1320
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 100, curtail: {limit_kw: 6000, start_in_s: 80, for_s: 180}}
  - {at_s: 100, curtail: {limit_kw: 5100, start_in_s: 260, for_s: 180}}
  - {at_s: 100, curtail: {limit_kw: 5700, start_in_s: 440, for_s: 180}}
  - {at_s: 100, curtail: {limit_kw: 7500, start_in_s: 620, for_s: 180}}   # above what the site draws
  - {at_s: 100, curtail: {limit_kw: 4950, start_in_s: 800, for_s: 180}}
  - {at_s: 100, curtail: {limit_kw: 6200, start_in_s: 980, for_s: 150}}
