# Three times the large pool's capacity, with prompts of up to 126,000 tokens.
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 120
traffic:
  rate: 2400
  classes: {large: 0.95, small: 0.05, flex: 0}
  lengths: ../data/mooncake-quantiles.csv
  router_skew: 0.6
