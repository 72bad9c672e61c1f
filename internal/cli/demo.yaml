# A hundredth of Larkspur: it takes about one core, and is still large enough to pack.
name: demo
fleet: {large: 10, small: 40, routers: 3, machines: 2}
duration_s: 115
traffic:
  rate: 25
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
events:
  - {at_s: 50, curtail: {cut_kw: 12, for_s: 45}}
