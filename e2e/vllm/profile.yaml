# The times are python/worker.py's, with room for vLLM's own work on a CPU. The power is made up.
format: 1
name: tiny
accelerators: 1
step_ms: 12
per_request_ms: 0.15
per_prompt_token_ms: 0.025
prefill_tokens_per_step: 2048
max_running: 256
kv_tokens: 262144
context_tokens: 16384
idle_w: 100
prefill_w: 700
decode:
  - running: 1
    w: 600
  - running: 256
    w: 700
# end
