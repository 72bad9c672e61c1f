# The reference run with the token lengths of Azure's conversation trace: longer prompts, shorter answers.
name: larkspur-azure
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 330
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  lengths: data/azure-quantiles.csv
  router_skew: 0.6
events:
  - {at_s: 90, curtail: {cut_kw: 1200, for_s: 150}}
