# The same overload, half of it flexible: it may spill into the small pool, but not crowd out the small class.
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 90
traffic:
  rate: 24100
  classes: {large: 0.479, small: 0.042, flex: 0.479}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
