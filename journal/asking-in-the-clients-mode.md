# Asking the engine in the client's mode

## The problem

Up to 0.5.0 a gate always streamed from its engine, and put a reply together for a client that did not stream. That gave admission a token at each step.
The first run on real vLLM 0.10.2 showed the price. With no fault, 11 of 20 tool calls had corrupt arguments, and 20 of 20 with `stop`, against none directly.
`1250.75` became `125`, in valid JSON. vLLM has two parsers for each model, one for streams and one for replies, and they have different faults.
Our simulator and mocks had one, so no test could have seen it.

## Options

| | For | Against |
|---|---|---|
| Stream unless the request has tools, `stop` or reasoning | Most requests keep their tokens | The gate cannot tell which parsers an engine runs. A reasoning parser acts on every request |
| Never stream from the engine | No streaming parser | No client could stream, and `llama3_json`'s reply parser misses nested arguments that its streaming one finds |
| Parse in the gate | One behaviour | Over twenty parsers to copy and keep current |
| **Ask as the client asked** | Right for every parser and release | Admission sees nothing of such a request until it ends |

We took the last. Joining chunks remains for an engine that streams unasked, and for Messages' `stop_sequence` on llama.cpp, which has one parser for both modes.
We first tried llama.cpp's `verbose` field for that, but build 9222 did not name the string in its reply.

## Keeping the account

`TestRequestsThatAreNotStreamedAreAdmittedAndAccountedAsStreamsAre` offers one simulated large engine 90 s of requests, each with 500 tokens of prompt and 100 to 500 of answer.
At 25 a second it is overloaded. In the second column of figures the engine is 1.4 times slower than its profile, and the gate is not told. One seed; each row adds to the one before.

| | As its profile: admitted, late, KV error | Slower: admitted, late, KV error |
|---|---|---|
| Streams, for comparison | 1,025, 0, 0.2% | 599, 0, 0.3% |
| Presume the prompt read at its expected time, and a token each step. Learn speed from each reply | 955, 1, 1.6% | 553, **130**, 6.2% |
| Correct that at each scrape by the engine's count of tokens | 936, 0, 0.4% | 486, 0, 0.3% |
| Stop doubting the steps that the count has borne out | 1,013, 0, 0.3% | 555, 0, 0.3% |

We had guessed that replies alone would do. They come ten seconds after the admissions that they should have stopped. At 3 requests a second every row admits all 276 on time.

### An engine with no running count

Such an engine was left with the second row. All of its late requests were of the first wave, admitted before any reply had come.
These are at 25 a second on the same seed, admitted and late. Each row adds to the one before.

| | As its profile | 1.4 times slower |
|---|---|---|
| Replies alone | 955, 1 | 553, 130 |
| Until replies bear the speed out, fill the batch as if the engine were 1.5 times slower | 947, 6 | 538, 87 |
| Also doubt 43% of the steps presumed for requests admitted meanwhile, and trust a speed for 10 s | 891, 0 | 497, 1 |
| Doubt half | 890, 0 | 470, 0 |
| Time a reply against the profile's steps over its life | 879, 0 | 436, 0 |
| Trust a speed for 30 s | 879, 0 | 473, 0 |

The smaller batch did little alone, since new prompts still used up slack that the running answers did not have. The fourth row looked like the end, but at 12 a second it made 11 late on an engine
that was as its profile. Replies were timed against the present step, which is too long for one that began in a smaller batch, so a filling engine seemed fast.
With the last row none was late on 8 seeds, at 3 to 45 a second and up to 1.4 times slower. At 1.6 times up to 3 were, which is what is left of X6001.
The price is up to 22% fewer admissions than streams get in the first 90 s of an overload. Doubting every presumed step by 45% for good, with no regard to replies, cost 36% and more.

### SGLang has a running count after all

We had summed SGLang's `realtime_tokens_total` as a mere sign of life. In its source, the series with `mode="decode"` rises at every step by the batch and its accepted drafts, so it can stand in for vLLM's count.
It lacks each answer's first token, which errs towards slow. These are simulated, at 25 a second on the same seed, admitted and late:

| Times slower than its profile | 1 | 1.4 | 1.6 | 2 |
|---|---|---|---|---|
| Streams | 1,025, 0 | 599, 0 | 463, 0 | 273, 0 |
| Replies, with the margins above | 879, 0 | 473, 0 | 355, 2 | 206, 26 |
| A count that moves every 40 steps, as `gen_throughput` does | 977, 45 | 622, 202 | 452, 23 | 250, 33 |
| **The count at each step** | 1,007, 0 | 564, 0 | 429, 0 | 217, 0 |

We had expected the third row to help. It is worse than no count, so `gen_throughput` is not used. Two guards against such a count, which waited for it to rise at several scrapes in a row,
left up to 25 and 4 late with a true one. We found no source in which this series moves in that way, and kept neither. X6001 remains for llama.cpp, and for SGLang releases without the series.

### Paths that were not taken

The old path for unstreamed `logprobs` took the prompt as read at the next tick, however long it was. The path for silent requests waits twice the expected time and 0.3 s more.
We ran neither here: the first overbooks long prompts, and the second would keep several finished prompts owed at any useful rate.

Hang detection needed no change, since it already rested on counters and canaries for tool calls. Only the limit of ten minutes of silence had to give way to the answer's own length.

## What is lost

A request that is not streamed cannot leave a slow engine early, since nothing shows that it is behind. Its reply has `reasoning_tokens` only if the engine counts them.
The virtual drill runs the same account, but its clients all stream.

## The rules in detail, as of 0.6.0

### What is corrected in an engine's answer

These apply to whole replies too.

| The engine | The client gets |
|---|---|
| Gives several tool calls one `index` or `id`, or none | An index and an id for each call |
| Repeats a call's name in each piece, or gives no `arguments` for a tool that needs none | The name once, and `{}` |
| Says `tool_calls` or `stop` of a call that a cap, the context or a stop string has cut short | `length`, for that choice |
| Gives a call with no name, or with no arguments where its tool requires some and another call follows | The answer of another run, or `answer_failed` |
| Calls a tool that `tool_choice` does not name, or ends of its own accord without a call that it requires | The same. llama.cpp cannot read a named choice, so it is offered only those tools |
| Says `stop` after a bad token, as SGLang does with `NaN happened` | The answer of another run |
| Does not say which stop string it met, as llama.cpp does | In Messages, `stop_sequence`. The gate looks for the strings itself, and so always streams from that engine |
| Counts only the first of several choices in a reply, as llama.cpp does | The `usage` of all, since the gate streams from it |
| Ignores an embedding's `dimensions`, or a completion's `echo`, `suffix` or `best_of`, as llama.cpp does | A 400 that names it |
| Does not count reasoning | In a stream, `reasoning_tokens`. A chunk with both reasoning and text is divided by their bytes |
