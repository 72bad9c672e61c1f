# A busy site is asked for its whole offer. Then the round trip from routers to gates goes from 6 to 25 ms, and a changing 3% of machines stall.
fleet: {large: 1750, small: 1000, routers: 40, machines: 1000}
duration_s: 200
engines: {prefix_cache: true}
traffic:
  rate: 4900
  classes: {large: 0.65, small: 0.35, flex: 0}
  router_skew: 0.6
  clients: {table: ../data/servegen-clients.csv, reasoning_share: 0.1, tool_call_share: 0.2}
  may_run_in: {site: 0.13, area: 0.10, any: 0.77}
extra_traffic:
  - name: batch
    rate: 1180
    classes: {large: 0.7, small: 0.3, flex: 0}
    prompt_tokens: {mean: 800, sigma: 1.0, max: 32768}
    output_tokens: {mean: 175, sigma: 1.8, max: 8192}
    keys: {count: 40, skew: 0.5, length_sigma: 0.5}
    may_run_in: {site: 0.13, area: 0.10, any: 0.77}
    may_wait_s: 3600
  - name: agent
    rate: 22
    classes: {large: 1, small: 0, flex: 0}
    prompt_tokens: {mean: 62000, sigma: 0.45}
    output_tokens: {mean: 455, sigma: 1.1}
    sessions: {turns: 12, gap_s: 15, think_s: 25, later_tokens: {mean: 1000, sigma: 0.8}}
    tool_calls: {share: 0.8, tokens: 200}
    keys: {count: 50, skew: 1}
    may_run_in: {site: 0.13, area: 0.10, any: 0.77}
  - name: talk
    rate: 23
    classes: {large: 0.6, small: 0.4, flex: 0}
    lengths: ../data/mooncake-quantiles.csv
    sessions: {turns: 1.4, gap_s: 60, think_s: 90, later_tokens: {mean: 150, sigma: 1}}
    keys: {count: 50, skew: 1}
    may_run_in: {site: 0.13, area: 0.10, any: 0.77}
events:
  - {at_s: 1, delay: routers, from: machines, delay_ms: 2.75, back_after_s: 154}
  - {at_s: 120, curtail: {offer_share: 1, for_s: 80}}
  - {at_s: 155, delay: routers, from: machines, delay_ms: 12.25}
  - {at_s: 155, delay: machine/3%, delay_ms: 500, back_after_s: 5, times: 9}
