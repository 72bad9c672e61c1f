# Half of the output is reasoning that lasts minutes, and that no request marks. Agents send half as much, to leave it room.
based_on: agents
traffic: {rate: 90}
extra_traffic:
  - name: thinker
    rate: 6
    classes: {large: 1, small: 0, flex: 0}
    router_skew: 0.6
    prompt_tokens: {mean: 2000, sigma: 1, max: 32768}
    output_tokens: {mean: 6600, sigma: 0.6}
    keys: {count: 20, skew: 1}
    may_run_in: {site: 0.13, area: 0.10, any: 0.77}
