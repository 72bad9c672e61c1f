# Continuing from token ids

## The problem

0.5.0 continued a moved answer as an unfinished message, and guessed what the template and parsers would do to it. Real vLLM 0.10.2 broke the guesses:

- Hugging Face cuts the prompt at the last match of the text, so an answer that began with `<` went on from inside `<|im_end|>`.
- With a reasoning parser and tools, the first token of a continuation waits for the second, and is lost if that opens a call.
- vLLM drops a message's reasoning. A model that always thinks was judged unable to continue, and wrote each answer afresh.
- With `stop`, text is cut inside tokens, so one counted twice. The engine's own cap began again: 69 tokens for 40.

## Where the ids come from

| | |
|---|---|
| `return_token_ids` on every request, carried to the router | The very ids. But 0.10.2 sends none for a chunk that a parser swallows (17 of 34 came with a call), every request would pay for its prompt's ids, and a client that resumes at another router has only text. It would be a second path beside the next |
| **`/tokenize` at the move** | Costs nothing until a move, and works from `ebbgate_received`. The prompt is checked against the first engine's count |

We took the second, and did not build the first. If the model sampled tokens that the tokenizer would not choose, the next engine sees the same text in other tokens.
Counts do not depend on that, since the event id has the first engine's.

## Who parses

A completion runs no parsers. Reasoning needs only its closing tag. For tool calls we weighed:

| | |
|---|---|
| Force the old output through the new engine with a grammar | The parser's state is exact, but it takes as long as the answer did, and a grammar rules out special tokens |
| Chat with the exact prompt, from a word before the break | The model must draw the same word at an arbitrary place in prose. This is 0.5.0's overlap, with its timers and trials |
| Parse in the gate | It cannot equal the engine's own parser, faults included |
| **A completion until a call may begin, then chat with the exact prompt** | Prose never meets a parser. The pattern only says when to ask, so a false alarm costs one call |

The chat request goes on from a word earlier, because `deepseek_r1` keeps the first token from the tool parser, and Llama 3's parser must see that text came first.
It gets its prompt through a one-line `chat_template`. A syntax for calls that has no tag with a word like "tool" in it, and that may follow text, would pass as text. We know of none in 0.10.2.

## Counts

With `stop`, a chunk's count is of a step that ends a known number of characters after its text. 0.5.0 sent the text at once and shared tokens out by length.
Now text waits for a known end of a step, which doubles the engine's own delay before the first text and makes the count exact.
A chunk of several tokens may end in a swallowed tag, so the event id has both bounds, and the next engine's count of its prompt chooses between them.

Our first bound was the tokens since the last event. That blamed trimmed whitespace and hidden reasoning, and left usage low. The doubt covers only the last step.
We also dropped the second call that makes up for an overlap of several tokens, thinking the cap's bound enough. The router's test of 2,400 failovers had answers that ended early, so it came back.

`logprobs` come apart from text in a tool parser and in the stop buffer. 0.5.0 tried to pair them again, and had four open bugs there. Such text is now held until whole.
With neither, it streams, and moves as a chat request with the exact prompt, since a completion's `logprobs` merge alternatives that are spelt alike.

## Results

`TestAClientGetsWhatItsEngineWouldHaveGivenItDirectly` compares real vLLM, directly and through a site, with `hermes` (under `qwen3` and `deepseek_r1`), `llama3_json`, `mistral` and `pythonic`.
Of 1,964 answers on four APIs, 1,403 moved. In 1,938, reasoning, text, calls, finish reason, `usage` and the tokens that have `logprobs` were equal.
The other 26 are errors in place of a call that vLLM's stream had left with no name, or with arguments that Messages cannot carry. The model's forward pass is scripted.

The test gives each step its own chunk. A busy vLLM merges steps, its parsers then give other output, and two direct runs would differ too. Merged steps are tested on a model of its source, in `serve/chat`.

A further sweep of 208 breaks, with `qwen3_coder`, `glm45`, `xlam`, and `llama3_json` under `deepseek_r1`, found three faults. A model that skipped the whitespace before a call was a token short,
so a tag that opens the text is now tried with no overlap. With thinking off, `deepseek_r1` labels one token as reasoning, and we had put tags round it.
The third is X6002: `xlam` sends the start of a call as text. Writing again from any recent code block would cure that, but would hand every JSON example to Llama 3's parser, so we left it [until later](writing-doubtful-moves-afresh.md).

## What was deleted, and what stays

Gone are the trials of parsers and stop strings, the timer for a swallowed continuation, spare tokens and their three corrections, and the pairing of `logprobs`.
SGLang and llama.cpp still continue a message, since we have run neither from ids. Without trials, three wrong overlaps just before a call, on an engine never seen to call after text, ended in a fresh run, and so perhaps in `answer_failed`. [A record of faults](checking-the-keys.md) met that within minutes, so the parser's trial came back.
The rest came back too, with their tests, since the path from ids had replaced them only for vLLM. Without them a one-word answer could fail inside its stop string,
a swallowed continuation kept its client waiting to its end, and a long context was read four times where two will do.
We meant `serve/chat` to shrink. It grew from 6,139 lines to 6,389, since the path from ids stands beside the one from messages. Proving ids on SGLang and llama.cpp would let `message.go` and most of the probes go.

## The rules in detail, as of 0.6.0

That is not checked on other engines, nor with both images and reasoning. Reasoning that is hidden, or that a resuming client does not send back, is left out of the next prompt.
