# As short-contexts, on prefill workers and data-parallel groups of four ranks.
fleet: {large: 1200, prefill: 400, group: 4, small: 200, routers: 3, machines: 600}
duration_s: 170
traffic:
  rate: 2250
  classes: {large: 0.8, small: 0.2, flex: 0}
  prompt_tokens: {mean: 1500, sigma: 0.6, max: 8192}
  output_tokens: {mean: 250, sigma: 0.4, max: 600}
  keys: {count: 60}
  may_run_in: {site: 0.1, area: 0.1, any: 0.8}
