# A unit that mostly serves coding agents, at two thirds of its capacity, and is asked for a cut that deepens over a minute.
# Agents make a third of its requests and nine tenths of its prompt tokens. data/README.md says where their figures come from.
# Noise hides much below --scale 0.3, and --scale 12 is a campus. agents/ has its variants.
fleet: {large: 1900, small: 400, routers: 40, machines: 1000}
duration_s: 1505
engines: {prefix_cache: true, cache_tier: shared}
traffic:
  name: agent
  rate: 180
  classes: {large: 0.97, small: 0.03, flex: 0}
  router_skew: 0.6
  keys: {count: 50, skew: 1}
  may_run_in: {site: 0.13, area: 0.10, any: 0.77}
  prompt_tokens: {mean: 60000, sigma: 0.6}
  output_tokens: {mean: 440, sigma: 1.07}
  reasoning_share: 0.6
  agents:
    turns: 50
    added_tokens: {mean: 1400, sigma: 1.6}
    compact_at_tokens: 120000
    compact_to_tokens: 25000
    new_context_share: 0.02
    tool_call_share: 0.8
    tool_pause_s: {p10: 4, p50: 10, p75: 21, p90: 72, p99: 900}
    user_pause_s: {p10: 21, p50: 125, p75: 400, p90: 1900, p99: 6600}
    warm_up_s: 180
extra_traffic:
  - name: talk
    rate: 72
    classes: {large: 0.6, small: 0.4, flex: 0}
    router_skew: 0.6
    lengths: data/mooncake-quantiles.csv
    sessions: {turns: 1.5, gap_s: 30, think_s: 180, later_tokens: {mean: 1200, sigma: 2}}
    keys: {count: 50, skew: 1}
    may_run_in: {site: 0.13, area: 0.10, any: 0.77}
  - name: single
    rate: 250
    classes: {large: 0.2, small: 0.8, flex: 0}
    router_skew: 0.6
    prompt_tokens: {mean: 950, sigma: 1.25, max: 32768}
    output_tokens: {mean: 220, sigma: 1.9, max: 4096}
    keys: {count: 100, skew: 0.7}
    may_run_in: {site: 0.13, area: 0.10, any: 0.77}
  - name: batch
    rate: 58
    classes: {large: 0.7, small: 0.3, flex: 0}
    prompt_tokens: {mean: 800, sigma: 1.0, max: 32768}
    output_tokens: {mean: 175, sigma: 1.8, max: 8192}
    keys: {count: 40, skew: 0.5}
    may_run_in: {site: 0.13, area: 0.10, any: 0.77}
    may_wait_s: 3600
events:
  - {at_s: 400, agents: {start: 200, for_s: 5, key: 1}}
  - {at_s: 600, curtail: {cut_kw: 1000, for_s: 900}}
  - {at_s: 630, curtail: {cut_kw: 1150, for_s: 870}}
  - {at_s: 660, curtail: {cut_kw: 1300, for_s: 840}}
  - {at_s: 760, agents: {start: 200, for_s: 5, key: 0}}
  - {at_s: 1000, agents: {start: 200, for_s: 5, key: 7}}
  - {at_s: 1240, agents: {start: 200, for_s: 5, key: 2}}
