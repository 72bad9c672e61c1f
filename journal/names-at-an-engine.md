# The names by which clients reach an engine's shared state

[LK2](bugs/LK2-clients-names-shared-at-the-engine.md) showed two such names, so I looked for the rest.
I read the request types of vLLM 0.10.2 as installed, SGLang's completion request and content parts in one recent `protocol.py`, and excerpts of llama.cpp's server.

| Name | Engine | What it reaches | Now |
|---|---|---|---|
| `cache_salt`, `extra_key` | vLLM, SGLang | The prefix cache | Hashed. A missing salt is a name too: the one that everybody had |
| A part's `uuid` | vLLM | The caches of processed and encoded media | Hashed, so that a key keeps its own hits |
| `session_id` | SGLang | A session | Hashed |
| `content_hash`, `mm_hashes` | SGLang | Media's cache keys | Left out, since the engine can hash the media itself |
| `rid`, `request_id` | SGLang, vLLM | A run's output, and its abort | Left out. A hash would still collide with the same request's earlier run |
| `id_slot`, once `slot_id` | llama.cpp | A slot, and so its last user's prompt | Left out |
| `session_params` | SGLang | A session's earlier turns | Rejected, since leaving it out changes the prompt |
| Directions for transfers, ranks and adapters | All | | Rejected or replaced since 0.6.0 |

`priority` is no name, and still reaches the engine. It counts only on one that was started with priority scheduling.

## Where to do it

| Option | For | Against |
|---|---|---|
| The router rewrites the body | Gates of 0.6.0 are covered | It copies and parses every prompt again, changes the digest by which routers of two releases know a repeat, and takes a body at a limit over it |
| **The router names the namespace, and the gate applies it** | The gate writes the engine's body anyway | A gate of 0.6.0 shares names until it is upgraded |

The namespace is the key's alias, which comes from its secret. So a renamed key keeps its cache, and a peer, which is already sent the alias, needs no new field.

vLLM's V0 engine rejects any salt. A gate then sends the request again without the one that it added, and status says so.
It does not remember that for later requests: an engine's error can quote the body, so a client might otherwise switch off everyone's salts.

## What a salt for each key costs

These are from virtual time on simulated accelerators: the scenario `conversations` at its own rate, with one seed, 9101. Its four system prompts of 2,000 tokens are shared by all keys, whose traffic has a Zipf exponent of 1.
That is the worst case. Keys with system prompts of their own lose nothing.

| Traffic | Keys | Requests with a hit, before and after | Refused of about 17,070, before and after |
|---|---|---|---|
| Conversations | 1 | 99.6%, 99.6% | 0, 0 |
| | 20 | 99.6%, 96.9% | 0, 0 |
| | 500 | 99.6%, 89.4% | 0, 0 |
| Lone requests | 1 | 99.6%, 99.6% | 14, 21 |
| | 20 | 99.6%, 90.5% | 18, 1,064 |
| | 500 | 99.6%, 39.5% | 12, 6,349 |

Nobody was late in any run. A pool that was sized for hits across keys can thus lose over a third of its goodput. A leak ranks above a refusal, so the salt stays.
