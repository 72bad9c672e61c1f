# With --virtual --scale 40 --pool-sets 25 --feeds 500, this is 50,000 instances with caches, in 50 pools and on 500 feeds.
fleet: {large: 250, small: 1000, routers: 10, machines: 500}
duration_s: 200
engines: {prefix_cache: true}
traffic:
  rate: 625
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  sessions: {turns: 5, gap_s: 7}
  system_prompts: {tokens: 8000, weights: [5, 2, 2, 1]}
events:
  - {at_s: 40, curtail: {cut_kw: 300, for_s: 150}}
