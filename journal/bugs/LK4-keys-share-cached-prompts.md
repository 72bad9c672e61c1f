# LK4: by default, all keys shared cached prompts

- **Found by** reading 0.6.0's documents, which admitted it.
- **How it showed.** Two keys' requests reached an engine with no salt, so `cached_tokens` or the time to a first token could confirm a guess at another's prompt.
- **Cause.** A salt was left to the client.
- **Fix.** A request with no `cache_salt` gets its sender's own, and routers expect no hit across senders.
- **Tests.** `TestSendersShareNoCachedPromptsByDefault` and `TestTenantsKeepTheirOwnSaltsAtAPeer`.
- **Cost.** [Hits on shared system prompts](../names-at-an-engine.md#what-a-salt-for-each-key-costs).

## On llama.cpp

It ignores salts. On the real server, all 8 of a second sender's requests hit the prompt that the first had sent.

| Option | Drawback |
|---|---|
| Give each key its slots with `id_slot` | Later builds may load a prompt from the host's cache even into a named slot |
| Switch off the cache only if a prompt begins as another key's did | The miss then tells of that prompt |
| Put a salt in the prompt | It changes the answer |
| Always send `cache_prompt: false` | A site with one key loses its hits for nothing |
| **Send it unless the engine has had one salt since `/slots` showed it unused** | See the cost |

- **Tests.** `TestLlamaCppCachesPromptsOnlyWhileItHasOneSender`, on the real server, and `TestKeysShareNoCachedPromptsOnLlamaCpp`. Both were seen to fail without the fix.
- **Cost.** A lone sender keeps its hits. From a second sender's first request, or [a gate that starts with no record](X7412-restarted-gate-turns-llama-cache-off.md), that engine has none until it restarts: 0 of 8, where there were 8. Admission then counts on none.
- **A lead.** The server still picks a slot by likeness, and copies prompts to and from its host's cache, before it drops them. That time was not measured, and might tell of a match.
