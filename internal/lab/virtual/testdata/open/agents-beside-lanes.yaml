# A few agents share a small pool whose every instance has some short answers.
fleet: {large: 21, small: 12, routers: 8, machines: 12}
duration_s: 120
engines: {prefix_cache: true}
traffic:
  rate: 100
  classes: {large: 0.65, small: 0.35, flex: 0}
  prompt_tokens: {mean: 900, sigma: 1.0, max: 32768}
  output_tokens: {mean: 200, sigma: 1.0, max: 2048}
  keys: {count: 30, skew: 1, length_sigma: 0.7}
extra_traffic:
  - name: agent
    rate: 0.3
    classes: {large: 1, small: 0, flex: 0}
    prompt_tokens: {mean: 62000, sigma: 0.45}
    output_tokens: {mean: 455, sigma: 0.8, max: 2048}
    sessions: {turns: 12, gap_s: 15, think_s: 25, later_tokens: {mean: 1000, sigma: 0.8}}
    keys: {count: 5, skew: 1}
