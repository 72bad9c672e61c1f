# An independent check of the salt trials, the fingerprints and the rewrite

The checker wrote none of this code, and worked from the code, the docs and the commits since 0.7.0. Accelerators were simulated. vLLM 0.10.2 and llama.cpp were real, with tiny models on CPUs.
The host was heavily loaded, so lateness was not judged. Every find came from reading. The random faults found no new bug.

## Finds

Each was shown on the unchanged programs as separate processes.

| Id | What happened | Shown on | In 0.7.0 | Now |
|---|---|---|---|---|
| CK3 | **A key read another's cached prompt past its mark.** It dropped its own mark with `chat_template_kwargs` (228 of 229 tokens hit), matched past the mark with `n_cache_reuse` (119 of 120), or spelt the other's mark out with 256 completions (267 of 268) | llama.cpp, with its default flags | No | Fixed |
| CK3 | `truncate_prompt_tokens` cut the mark off, and a stranger hit 384 of 400 tokens | vLLM behind a proxy that drops salts | Not run. It had no marks, so every prompt leaked there | Fixed |
| CK6 | **A wrong vector.** Token ids with `truncate_prompt_tokens` were embedded by their first tokens, where the engine takes the last. The other 19 forms of request matched the engine | vLLM | Not run. It passed ids on as they came | Fixed |
| CK2 | With two other clients during its trial, a sound engine got marks, and its completions were closed, until it restarted | vLLM | No | Fixed |
| CK1 | One 502 on a fingerprint's prompt gave an engine a revision of its own. An answer then ended in `answer_interrupted` beside an idle engine with the same weights | A mock | No | Fixed |
| CK4 | After its gate is killed, an engine that needs marks serves no completions even to a site's only key | llama.cpp | No | Open, under X7412 |
| CK5 | A site of 0.7.0 sends nothing to an upgraded peer, whose revisions have fingerprints: 0 of 60 requests, against 54 for the other three pairs of releases. Status warns | Mocks | No | Open: sites that send must be upgraded first |

## What to do about marks on llama.cpp

A mark is a secret only if a cache cannot be asked about a part of it. A tier's chunk holds a whole mark, but llama.cpp counts a match token by token.

| Option | Verdict |
|---|---|
| Reject every field that can put text before a mark | The list has no end. An unknown `role` does it, and a template may print any of its variables first |
| Drop the marks, and keep the rule of one sender, as 0.7.0 did | The copy from the host's memory can be timed again |
| Never use the cache | A site with one key would lose all its hits |
| **Keep the marks and the rule of one sender** | No count or prompt time tells anything. Several keys get no hits, as in 0.7.0, and completions close for all of them once a second has sent anything |

Only the last was built. What is left is that a client might spell out a mark by timing the copy from the host's memory. That was not tried.

On other engines the danger is to the request that loses its own mark. Those that would, by truncation, `documents`, `input_ids` or `prompt_embeds`, get a 400.

## A trial beside other work

The trial believed the engine's counters only if no other request had moved them, and it took a cache with no hit that it believed for one that cannot be tried.
A read's own hit is at least the counted hits less all of the others' tokens, which settles the case of short requests. An unclear read is made again, up to 16 times. After that the times must show the owner's hit.

## Records under faults

A checker that shares no code with the scorer judged what clients sent and got. The first two records are from before the fixes, and the rest have all but CK6's.

| Record | Clients | Faults | Accepted requests that did not end whole |
|---|---|---|---|
| Every kind of fault | 3,503 | 35 | 23 of 3,200. Each repeated a key whose text had died with its gate. 0.7.0 had 25 of 3,473 |
| A roll from 0.7.0, with its `connect` | 3,097 | 27 | 40 of 2,837: 39 likewise, and one client that did not leave a router which was cut off |
| A saving site with a ramp, jobs and surges | 3,157 | 8 | None |
| Templates that drop reasoning, little memory, and enrolment | 1,787 | 39 | 39 of 1,695: 23 moves that [now end in an error](moves-that-cannot-be-exact.md), 11 at a router that got a second SIGTERM, and 5 lost texts |
| Whole roles at once | 2,033 | 21 | 8 of 983: no router served 7 for 30 s, and one repeated a key whose gate had been stopped. 0.7.0 had 10 of 1,038 |

No record had a wrong or repeated token, a second answer for a key, a request in the wrong pool, a refused request that ran, or an overstated `delivered_kw`.
Beside faults, `delivered_kw` was too low and `power_kw` was off about as often as in 0.7.0. One spell of 14 readings, 24 kW for a true 37 while the controllers' links were cut one way, was not traced.
A saving site refused 5 prompts of 40,000 tokens beside room, and 0.7.0 refused 13.

**Simulated engines give no logprobs and heed salts, so neither these records nor any drill has a fingerprint or a mark in it.** That is why only reading found the bugs above.

A fleet of two sites on mocks with fingerprints had 120 long answers through `connect` of 0.7.0, while gates, routers and a controller were killed or paused. The home pool was cordoned.
New to new, new to old and old to old gave 71, 74 and 71 whole answers. The rest were refused before any work, and none was wrong or broken.

## What held

- `available_by_time` was called in full, at 1 and at 5 minutes, in seven virtual scenarios at a tenth of their size, with one seed each. In none of the 14 did any later second fall under 90%, and the lowest was 97%. The depth at 15 minutes was not called.
- The new parser of long strings, the typed reasons and the rule for deferred requests were read, and nothing was found.

## Leads that were not shown

- A gate that starts in a cut with no data directory has no fingerprint until it is asked for work, so routers would not move an answer to it. In tries with two and six mocks, every gate took its fingerprint anyway.
- If a scrape sees a restart within microseconds of a probe's starting a new proof, `watchCount` can void that proof after the sign of the restart has been cleared. The engine would then wait for a proof for good.
- A closed API fails its request with `answer_failed`, though another engine of the pool might serve it.
- Separate prefill and the new rule for a lost fetch were read, but not run. Nor were adapters, groups or SGLang.
