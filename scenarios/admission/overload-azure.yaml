# Three times the large pool's capacity, on prompt-heavy traffic.
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 90
traffic:
  rate: 21000
  classes: {large: 0.95, small: 0.05, flex: 0}
  lengths: ../data/azure-quantiles.csv
  router_skew: 0.6
