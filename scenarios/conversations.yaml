# Conversations on four hot system prompts, near the limit of a pool: 6.75 requests a second for each large instance.
# It measures goodput, so count the refused and the late. --scale 6 gives 96 instances.
fleet: {large: 16, small: 0, routers: 2, machines: 16}
duration_s: 180
engines: {prefix_cache: true}
traffic:
  rate: 27
  classes: {large: 1, small: 0, flex: 0}
  system_prompts: {tokens: 2000, weights: [5, 2, 2, 1]}
  prompt_tokens: {mean: 1000, sigma: 0.8, max: 8192}
  output_tokens: {mean: 150, sigma: 0.5, max: 1024}
  max_tokens: 1024
  sessions: {turns: 5, turns_spread: 3, gap_s: 7, think_s: 3, later_tokens: {mean: 300, sigma: 0.8, max: 8192}}
events:
  - {at_s: 0, traffic: {rate: 108, over_s: 60}}
