# A new tenant's prompts all have the size of 1,050 tokens, as one image has, and prove to be up to 16 times that.
# No engine may be taken for slow, and nobody may be late.
fleet: {large: 1000, small: 4000, routers: 40, machines: 1000}
duration_s: 70
traffic:
  rate: 2500
  classes: {large: 0.25, small: 0.40, flex: 0.35}
  prompt_tokens: {mean: 600, sigma: 0.8, max: 8192}
  output_tokens: {mean: 500, sigma: 0.5, max: 1024}
  router_skew: 0.6
events:
  - at_s: 45
    burst:
      {requests: 1600, over_s: 20, class: large, key: images, prompt_bytes: 4200,
       prompt_tokens: {mean: 6000, sigma: 1.3, max: 16000}, output_tokens: {mean: 200, sigma: 0.5}}
