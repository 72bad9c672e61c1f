# Moves that keep the prompt and every field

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
| Depends on the engine's own output | A seed, vLLM's frequency and presence penalties, `bad_words`, budgets for thinking | Afresh, then under a grammar |
| Unknown | Those of later releases, and those that clients send for other providers | Afresh if greedy. Otherwise only at the client's own endpoint |

`bad_words` would pass in a chat request, but vLLM matches a word of several tokens only within its own output, so one could span the seam.

| Option for the second kind | Why not |
|---|---|
| Hold the text back | A presence penalty is a common setting, and such answers must stream |
| Carry a penalty as `logit_bias` | Exact only for frequency, and only with no `repetition_penalty`, which vLLM applies between the two |
| Fail whenever a repeat differs | Accelerators often do not repeat themselves. A seed is then worth nothing anyway |

We first treated unknown fields like `bad_words`. The router's tests, whose mock engine takes a field of its own, then did not finish in ten minutes. Real clients send such fields too, and engines ignore most of them.
Each of those clients would have had a seed forced on it, and an error after a move with tools.
