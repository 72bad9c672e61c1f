# Trying whether an engine keeps salts apart

Release 0.7.0 gave every request a `cache_salt`, and believed any engine that did not reject it. Three leaks followed from that.

| Leak | Shown on | What the second key saw |
|---|---|---|
| vLLM 0.10.2 ignores a salt on embeddings | Real vLLM, on a CPU | Over 9,550 of about 9,570 tokens came from the first key's cache |
| Offload tiers name a chunk by its tokens alone | A mock, from users' reports of LMCache and SGLang's storage tier | 5,888 of 6,004 tokens were cached |
| llama.cpp copies a matching prompt from its host's memory, even with `cache_prompt: false` | Real llama.cpp, with a 16-layer toy model | A right guess at 500 characters took 10.8 to 22.1 ms outside the prompt's own time, and a wrong one 4.9 to 7.7, in 6 tries each |

After the change the first two show no cached token, and llama.cpp's guesses take 4.6 to 8.6 ms and 5.1 to 6.2. No GPU, LMCache or SGLang was run.

## What to do with a cache that leaks

| Option | Service | Reuse | Verdict |
|---|---|---|---|
| Warn in status | All | All | It is still a leak |
| Take the engine out | None | None | A default vLLM could serve no embeddings |
| Give each engine to one key | As many keys as engines | All | Unsafe once two engines share a store |
| Refuse a prompt that matches another key's | Most | All | The refusal tells the same secret, and a gate does not know what other engines stored |
| Hide the count, and hold the first token for as long as a miss would take | All | In energy only | A miss slows the other streams of its engine and a hit does not, so a key with one more stream can tell |
| Flush the cache between keys | All | None | vLLM has the call only in its mode for developers |
| **Find a form of the request in which the engine does heed a salt** | All | All | It exists only for some engines |
| **Begin the prompt with a line that only its sender can have** | Chat only | All, in a shared store too | The model reads that line |

The last two were built, as a list of methods that a gate tries in order. The others were judged by reasoning alone.

- **Embeddings.** vLLM 0.10.2 has no salt in its request for a list of inputs. But its code for conversations reads the salt from any request, and embeddings may be a conversation. A template that renders only the text gives the same tokens and the same vectors.
- **The mark** depends on nothing but that caches match from the start of a prompt. That is why it also covers a cache that cannot be tried. It opens the first tool's description too, since some templates put tools first.
  I thought that a client which drops its own mark exposes only itself. A check on real engines found ways past a mark, which aceefbe6 closed: llama.cpp matches token by token, so a key could spell out another's mark, and it can match past one; and truncation cuts a mark off.
  A marked engine has a revision of its own, so that no answer moves to another prompt.
- **Completions and embeddings cannot be marked,** since that would change their results. With no other method, the API is closed.
- **llama.cpp** skips its host's memory if a request names its slot, which the gate checks by trying. With a unified KV memory it also saves idle slots, and skips a prompt that it already has. No request can prevent that, so such an engine gets marks.
  I wanted marks for llama.cpp's second key in any case, to give it hits. But one key would then be marked on one engine and not on the next, and its moved answers would change.

The rule of one sender and its record on disk stay, as llama.cpp's method. The retry without a salt is gone: an engine that rejects salts is now tried without one.

**llama.cpp's embeddings were missed at first.** The gate sent a second key's input with `cache_prompt: false`, and trusted that.
Real llama.cpp ignores the field there, and `--no-cache-prompt` too. With the last token's pooling, a repeat of 420 tokens took 5 ms against 68 to 106. With the mean's it took as long as the first.
Closing the API on every llama.cpp would shut second keys out of models that have no cache, and no page names the pooling. So the gate now runs its timed trial on that API, and closes it to a second sender if a hit shows.
A slot holds only its last prompt, so the trial's new prompts evicted its own, and an engine with one slot passed. The owner now reads its prompt once for each slot before each stranger does.

## Seeing a hit

A reply's `cached_tokens` covers every tier, but both vLLM and SGLang give it only with a flag. vLLM 0.10.2's counters leave out what a connector loads. So the time to the first token is a third sign, and often the only one.

My first rule for time called it a leak if two thirds of 6 strangers' reads beat the fastest of 6 new prompts. It marked a sound mock within minutes, on a host with a load of 50.
The chance of that is up to 3% when delays are all or nothing. The rule is now a rank test at four standard deviations, which needs 11 rounds for a leak and gives up after 64.
It gave no false finding in 540 trials of sound mocks, with six test processes on one core at a load of 90. Noise that hides a hit for all those rounds would pass a leak.

Every gate uses the same prompt under new salts, so an engine that only reads from a shared store shows the leak, if one that writes was tried first.
SGLang's `write_back` and `best_effort` policies hide a store from an idle engine, so with either the gate uses marks untried.

## What it costs

| Cost | Before | After |
|---|---|---|
| A gate's start until it is ready, on a mock at the large profile's speed that has only chat (3 runs) | 1.48 to 1.58 s | 1.74 to 1.84 s |
| Prompt tokens that the mock read for that | 54 | 4,074, of which a real cache would spare 1,000 |
| Embeddings of 1, 32 and 256 inputs on real vLLM (median of 7) | 28, 103 and 290 ms | 29, 119 and 593 ms |

An engine that also has completions reads twice as much. Gates try their engines without any other node, so 1,000 take no longer than one.

In a cut the trial is put off with the other proofs, and the request that ends the wait must now wait for it. At first it waited for all three APIs, and a drill's request came 0.13 s late.
Chat is now released first, and the gate turns a request down if even that wait would make it late.

## What is left

- The trial is not repeated while an engine runs. It misses a tier of another kind that is written only on eviction, and a salt that later vLLM is reported to drop for chunked inputs.
- LMCache is said to take a tag in `kv_transfer_params`. That would be a method with no mark, but it could not be run here.
- Several keys on one llama.cpp still get no hits. The gate now picks slots, so it could give each slot an owner.
