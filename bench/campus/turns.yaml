# Conversations on 12,000 gates, and a call for about the whole offer. Set machines to 1000 for the same instances behind fewer gates.
#   ebbgate drill bench/campus/turns.yaml --virtual --out out
fleet: {large: 12000, small: 0, routers: 40, machines: 12000}
duration_s: 100
engines: {prefix_cache: true}
traffic:
  rate: 4000
  classes: {large: 1, small: 0, flex: 0}
  prompt_tokens: {mean: 2000, sigma: 0.5, max: 5000}
  output_tokens: {mean: 150, sigma: 0.5, max: 1024}
  sessions: {turns: 5, gap_s: 5, later_tokens: {mean: 200, sigma: 0.5, max: 1000}}
  router_skew: 0.6
events:
  - {at_s: 55, curtail: {cut_kw: 6400, for_s: 45}}
