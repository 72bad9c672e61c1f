# A saving site cuts by holding jobs back, and then works off its backlog.
fleet: {large: 1000, small: 4000, routers: 8, machines: 1000}
duration_s: 220
between_cuts: save
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 300, sigma: 0.5, max: 1024}
extra_traffic:
  - name: jobs
    rate: 1800
    classes: {large: 1, small: 0, flex: 0}
    prompt_tokens: {mean: 2000, sigma: 0}
    output_tokens: {mean: 300, sigma: 0.5}
    max_tokens: 200
    keys: {count: 10, skew: 0.5}
    may_wait_s: 3600
events:
  - {at_s: 70, curtail: {cut_kw: 1100, for_s: 50}}
