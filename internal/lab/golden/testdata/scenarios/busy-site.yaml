# A busy site with caches, agents and work that can wait. A deep cut meets slow proposals and the loss of a rack.
fleet: {large: 1750, small: 1000, routers: 8, machines: 1000}
duration_s: 150
engines: {prefix_cache: true}
traffic:
  rate: 4900
  classes: {large: 0.65, small: 0.35, flex: 0}
  router_skew: 0.6
  prompt_tokens: {mean: 900, sigma: 1.0, max: 32768}
  output_tokens: {mean: 200, sigma: 1.0, max: 2048}
  keys: {count: 30, skew: 1, length_sigma: 0.7}
  may_run_in: {site: 0.13, area: 0.10, any: 0.77}
extra_traffic:
  - name: batch
    rate: 1180
    classes: {large: 0.7, small: 0.3, flex: 0}
    prompt_tokens: {mean: 800, sigma: 1.0, max: 32768}
    output_tokens: {mean: 175, sigma: 1.0, max: 2048}
    keys: {count: 10, skew: 0.5, length_sigma: 0.5}
    may_run_in: {site: 0.13, area: 0.10, any: 0.77}
    may_wait_s: 3600
  - name: agent
    rate: 22
    classes: {large: 1, small: 0, flex: 0}
    prompt_tokens: {mean: 62000, sigma: 0.45}
    output_tokens: {mean: 455, sigma: 0.8, max: 2048}
    sessions: {turns: 12, gap_s: 15, think_s: 25, later_tokens: {mean: 1000, sigma: 0.8}}
    tool_calls: {share: 0.8, tokens: 200}
    keys: {count: 5, skew: 1}
    may_run_in: {site: 0.13, area: 0.10, any: 0.77}
events:
  - {at_s: 80, curtail: {cut_kw: 1300, for_s: 45}}
  - {at_s: 95, delay: routers, from: machines, delay_ms: 10, back_after_s: 15}
  - {at_s: 112, kill: rack/0, back_after_s: 20}
