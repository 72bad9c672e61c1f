# Half of the racks are slow to reach. The rest have room for all requests.
fleet: {large: 40, small: 160, routers: 4, machines: 40}
duration_s: 40
traffic:
  rate: 50
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 10, delay: rack/0-9, delay_ms: 150}
