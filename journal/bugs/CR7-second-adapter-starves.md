# A second adapter's requests starve on vLLM

**Found by** the check of 0.6.0's engines.

**How it showed.** With `--max-loras 1`, accepted requests for one adapter waited up to 169 s while another was in use.

**Cause.** A gate admitted a request if its engine listed the adapter. Nothing counted the adapters that were running.

**Fix.** The gate reads `max_lora` from `vllm:lora_requests_info`, and counts the adapters of its own runs and reservations. It adds those in that metric only beside other senders' work, since an idle engine does not update it.

**Test.** `TestAnEngineWhosePlacesForAdaptersAreFullGetsNoRequestForAnother` failed until this fix.

**Cost.** The second adapter is refused for as long as the first is in use on every engine. No place is cleared for it.
