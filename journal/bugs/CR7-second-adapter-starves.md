# A second adapter's requests starve on vLLM

**Found by** the check of 0.6.0's engines.

**How it showed.** With `--max-loras 1`, accepted requests for one adapter waited up to 169 s while another was in use.

**Cause.** A gate admits a request if its engine lists the adapter. Nothing counts the adapters that are running.

**Fix.** None has been tried. The gate could admit by `vllm:lora_requests_info`.

**Test.** `TestAnEngineWhosePlacesForAdaptersAreFullGetsNoRequestForAnother` is expected to fail.
