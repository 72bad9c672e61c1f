# LK4: by default, all keys shared cached prompts

- **Found by** reading 0.6.0's documents, which admitted it.
- **How it showed.** Two keys' requests reached an engine with no salt, so `cached_tokens` or the time to a first token could confirm a guess at another's prompt.
- **Cause.** A salt was left to the client.
- **Fix.** A request with no `cache_salt` gets its sender's own, and routers expect no hit across senders.
- **Tests.** `TestSendersShareNoCachedPromptsByDefault` and `TestTenantsKeepTheirOwnSaltsAtAPeer`.
- **Cost.** [Hits on shared system prompts](../names-at-an-engine.md#what-a-salt-for-each-key-costs).
- **What is left.** llama.cpp has no salts (`TestKeysShareNoCachedPromptsOnLlamaCpp`). `cache_prompt: false` would close that, but would have every turn of every conversation read again. It was not tried.
