# A twentieth of the machines dies during a cut.
name: kill-machines
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 120
engines: {resets_connections: true}
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - {at_s: 60, curtail: {cut_kw: 1200, for_s: 60}}
  - {at_s: 75, kill: machine/5%, back_after_s: 20}
