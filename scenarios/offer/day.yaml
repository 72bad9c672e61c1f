# A made-up day at a tenth of Larkspur, for `ebbgate offer`. The rate peaks in hour 6 and is lowest in hour 18.
name: day
fleet: {large: 100, small: 400, routers: 8, machines: 100}
duration_s: 86400
traffic:
  rate: 180
  drift: {share: 0.4, period_s: 86400}
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
