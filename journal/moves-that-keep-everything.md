# Moves that keep the prompt and every field

**Partly superseded** by [moves-that-cannot-be-exact](moves-that-cannot-be-exact.md). That takes up "What is left".

All runs here are of real engines with tiny models on CPUs. None had an accelerator.

## The problem

In 0.6.0 a move went on unless the gate knew of a reason not to. So each field or tokenizer that nobody had tried was a wrong answer:
[a tidied prompt](bugs/WA1-moved-call-from-tidied-prompt.md), [dropped fields](bugs/WA3-move-drops-fields.md) and [lost tags](bugs/WA3-moved-answer-loses-tags.md).
The tests missed them because the dictated model gave one token a logit of 60, so that no seed or penalty mattered, and its tokenizer lost nothing.

## The prompt

A call from ids now needs three things. `/tokenize` gives the first engine's prompt: its ids' checksum if the gate asked for those, and otherwise its count. The ids of the client's output spell that output.
A prompt that must be sent as text gives those very ids again. If any fails, the answer is written afresh and compared. It goes on as a message only once a repeat has differed, which shows that it has no one right text.

Keeping `/detokenize` and only checking its text would have been sound. But with Llama 3's tokenizer, every coding prompt would then lose the exact way at its first tool call. The tokens' names lose nothing, and the check makes it safe to read them by a guess.

## The fields

| Kind | Examples | Way |
|---|---|---|
| Listed as kept | Temperature, `top_p`, `logit_bias`, stop strings, caps; all of llama.cpp's penalties | Any |
| Depends on the engine's own output | A seed, vLLM's frequency and presence penalties, `bad_words`, budgets for thinking | Afresh. If that differs, a seed or a penalty goes on from the text. Sampled text under any other is held back |
| Unknown | Those of later releases, and those that clients send for other providers | Afresh if greedy. Otherwise only at the client's own endpoint |

`bad_words` would pass in a chat request, but vLLM matches a word of several tokens only within its own output, so one could span the seam.

| Option for the second kind | Why not |
|---|---|
| Always hold the text back | A presence penalty is a common setting, and such answers must stream |
| Carry a penalty as `logit_bias` | Exact only for frequency, and only with no `repetition_penalty`, which vLLM applies between the two. It is the last resort |
| Hold a repeat to the client's text by a grammar | We did, and [it banned tokens](bugs/WA3-grammar-bans-added-tokens.md) |
| Give a sampled stream a seed, so that its repeat matches | We did, and [it killed engines](bugs/WA3-added-seed-kills-vllm.md) |
| Fail whenever a repeat differs | Accelerators often do not repeat themselves. A seed is then worth nothing anyway |

We first treated unknown fields like `bad_words`. The router's tests, whose mock engine takes a field of its own, then did not finish in ten minutes. Real clients send such fields too, and engines ignore most of them.
Each of those clients would have had a seed forced on it, and an error after a move with tools.

A message cannot be checked by ids, since no other engine's chat names them. A greedy answer's message must have exactly as many tokens as the first engine had read and made, or it too is written afresh.

## The comparison

Each answer was broken at three places, and compared with the engine's direct one. A bias gives eight words about the odds of the dictated one, so that seeds and penalties matter.
The test takes vLLM's list of fields from its OpenAPI page, and names the eight that it cannot try. llama.cpp's list is by hand from its source, and the test holds it to the settings that the engine reports.

| Engine | Answers | 0.6.0: wrong | 0.6.0: errors | Now: wrong | Now: errors |
|---|---|---|---|---|---|
| vLLM 0.10.2, every field | 222 | 42 | 0 | 0 | 0 |
| A tokenizer that cleans up spaces, with special tags | 48 | 19 | 0 | 0 | 0 |
| One that adds a leading space | 48 | 24 | 0 | 0 | 0 |
| One of SentencePiece's kind | 48 | 12 | 0 | 0 | 0 |
| llama.cpp | 81 | 13 | 0 | 0 | 0 |

These models repeat themselves exactly, so the table says nothing of how often a repeat differs on an accelerator.

The comparison also showed that vLLM 0.10.2 can apply one request's `allowed_token_ids` to another in its batch. Our first probe for special tags used that field, and could have forced `</think>` on a client. It now uses a bias.

## Sampled answers

A repeat of a sampled answer soon differs, so it must go on from its text.

**Tokens that the stream left out.** An event's id has no room for all ids, but few are missing from the text. A gate finds the tokens that look like tags by detokenizing the whole vocabulary, 32,768 ids a call.
An id lists up to 16 hidden ones that lay at either end of a step's text, and has a checksum of all. The next prompt gets those back. If it then has other tags than the model made, the answer is written afresh, and fails if that differs.

| Option | Why not |
|---|---|
| Require the checksum of all ids, as for a greedy answer | A sampled model sometimes splits a word otherwise than its tokenizer, and such answers must survive |
| List every token that had no text, as we first did | It misses one that shares a step, or whose text a stop string delays, and nothing shows that |
| Hold the rest back once a tag has no known place | It would stop streams that never move. A continuation could also not go on from text that it holds |
| Give every sampled answer a seed, so that a repeat matches | vLLM 0.10.2 rewinds a generator with `set_offset` (`gpu_model_runner.py`), which [ends it on a CPU](bugs/WA3-added-seed-kills-vllm.md). SGLang's seed needs a flag, and no accelerator promises a repeat |

**A presence penalty** of p on vLLM:

| Option | Effect |
|---|---|
| Leave it to the engine, as before | Each token of the earlier text escapes it once |
| Add a bias of -p for the earlier text | Such a token has 2p for good, once it has come again |
| One call for each token, with a bias | Exact, but each token costs a request with the whole prompt |
| Hold the text back | Exact, but a common setting would not stream |
| **A bias, no penalty at the engine, and rejection sampling** | A token that comes twice in one call is kept with the odds exp(-p/T). Otherwise a new call draws again |

The last is exact for a plain temperature. `top_p`, `top_k` and `min_p` cut the odds before the gate sees a draw, and `repetition_penalty` scales the bias, so with those it is only close. With no temperature the gate assumes 1.
A repeat of a token that the client has not yet been sent is always kept, so that each call makes progress.

A new call reads only its own few tokens if the engine has a prefix cache, so the gate then redraws in a long context and after a worker too. The engine's metrics and its profile must both say that it has one.
On real vLLM, a moved answer of 145 tokens with a penalty of 1.5 took six more calls. It took 2.4 s after 7,000 tokens of prompt, against 2.1 with no penalty, and 2.3 against 2.0 after a short one.

**A frequency penalty in a message** goes on as a bias too, from one `/tokenize` of the output so far. That ran on real vLLM, with a tokenizer that adds a space. For SGLang it follows the source, and has met only a mock.
A reread from a message has no bias, since an engine that refused it failed right calls (`TestARereadFromAMessageHasNoBiasThatItsEngineCouldRefuse`).

## What is left

These were known issues (WA3) in 0.7.0. [A later entry](moves-that-cannot-be-exact.md) says what became of each.

| Case | Why no way keeps it |
|---|---|
| A presence penalty in a tool call that follows moved text | A parser must see the call whole, so only a whole call could be turned down. One that uses five of the text's tokens would be kept once in exp(5p/T) draws: 45,000 for p = 1.5 and T = 0.7 |
| A presence penalty with both tools and an unknown field | The answer must stay under its tool parser, where no draw can be turned down. Such text was held back for a while. Then Qwen3's usual settings did not stream, and a seeded answer failed if its repeat differed |
| One with no prefix cache, after a worker or past 6,000 tokens | Each redraw, about one in 25 tokens, would read the context again: 3 s for 29,000 tokens on Larkspur's large model, beside every other stream of that engine |
| A presence penalty in a message, and SGLang's `repetition_penalty` | The first needs each draw's id, and a call that goes on from ids. The second scales a logit, which no bias does |
| Either penalty past 1,024 different tokens, or where the engine refuses a bias or has no tokenizer | There is no bias to give |
| A template's changes to a sampled message, such as dropped reasoning | A repeat of a sampled answer differs. Only vLLM's chat takes a prompt that no template has touched |

Only holding back or an error is left for those. The commit "Try holding back or failing every inexact move" did both, and was reverted, since ordinary chat must stream and survive a move.
With tools and a presence penalty, the first text of 300 tokens then came after 4.1 s on real vLLM, against 0.03 s. On real llama.cpp, 2 of 60 moved answers failed, against none.
The other 58 had a prompt of the right length, also under a template that drops reasoning. A count cannot tell a template's change from text that is tokenized anew, and the two were not traced.
