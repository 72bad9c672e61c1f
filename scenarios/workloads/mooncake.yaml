# The token lengths of Mooncake's conversation trace, at a rate that its huge prompts allow.
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 330
traffic:
  rate: 600
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  lengths: ../data/mooncake-quantiles.csv
  router_skew: 0.6
events:
  - {at_s: 90, curtail: {cut_kw: 600, for_s: 150}}
