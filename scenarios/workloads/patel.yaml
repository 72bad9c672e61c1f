# The setting of Patel et al. (arXiv 2611.05148): 10,000 accelerators split 3:1, 1,630 tokens in and 105 out.
# Half the traffic is flexible, and the large pool is at 60% of the 5.4 requests a second an instance that its targets allow.
fleet: {large: 1875, small: 2500, routers: 40, machines: 1250}
duration_s: 330
traffic:
  rate: 8100
  classes: {large: 0.25, small: 0.25, flex: 0.50}
  prompt_tokens: {mean: 1630, sigma: 0.8, max: 16384}
  output_tokens: {mean: 105, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 90, curtail: {cut_kw: 600, for_s: 150}}
