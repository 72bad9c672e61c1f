# One row is told to draw 12% less. The other rows have standing ceilings, as has a UPS that carries half of the first two.
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 240
feeds:
  - {name: a, machines: 0-249, meter: true}
  - {name: b, machines: 250-499, limit_kw: 1450}
  - {name: c, machines: 500-749, limit_kw: 1400, meter: true}
  - {name: ups, machines: 125-374, limit_kw: 1400}
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 60, curtail: {feed: a, limit_kw: 1215, for_s: 100}}
