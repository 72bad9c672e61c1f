# Checking streamed tool calls

All runs here are of real vLLM 0.10.2 with a dictated model, on CPUs. How often a real model's calls are doubted has not been measured.

## The problem

vLLM's streaming parsers [spoil arguments](bugs/WA6-streaming-parser-spoils-arguments.md), and that release sends nothing for a step that a parser swallows. So no field gives the text that the model wrote.

| Option | Why not |
|---|---|
| Ids, logprobs or `/detokenize` of the stream | The swallowed steps are just the ones that are lost |
| Never stream a request with tools | Its text and reasoning must stream |
| Stream with `tool_choice: none`, and parse in the gate | The gate would need some twenty syntaxes, and a flag can take the tools out of that prompt |
| End the stream at each call's first piece, and ask for the rest unstreamed | Every call would pay for tokenizing its context. A sampled model would choose twice whether to call, and so call less often |
| Always ask again after the stream | Every call would take twice as long |

## The decision

The stream does count every token, and names those of the steps that give a chunk. A model's chat template writes calls in the model's own syntax.
So the gate has the template write the streamed calls, and lays the two rows of tokens side by side. A lost or repeated token shifts the named ones out of place.

A count can vouch for unnamed tokens only if their layout is known, and a model may leave out a space that its template writes. So a number must not meet a row of unnamed tokens that has a space: see [the trial below](#a-count-that-agrees-by-chance).

A call that fails it may still be right, as when the model spaces its JSON in another way. An id that the template prints is left out of the comparison, and its name put first. A doubted call is asked for again from the exact prompt, reasoning and text, unstreamed.
`deepseek_r1` labels all of that reply as reasoning, later releases may refuse the request's template, and `llama3_json` misses nested arguments even unstreamed. In those cases the gate has the raw text, and reads JSON or pythonic calls from it.
The last way is the client's own request, which counts if it gives the same calls, or the same text before them.

**One rule settles every doubt: the unproved output is void, and one whole reply takes its place.** That covers a cut answer, which is asked for with the same cap, and an answer that ends with no call after over eight silent tokens.
If the stream had a call, a reply with none is turned down, or a sampled model would call less often. If it had none, the first reply that can be read counts, be it text or a call.
The gate reads raw text that is plain JSON, prose in which no call can open, or calls with only tags and separators around them. Other raw text needs the engine's parser, and so another draw, which may call where the first did not.
We once let such a call through only if it had as many tokens as were silent. That proved nothing, and protected nobody: the run then failed, its router ran it again, and the client got that draw.

## A count that agrees by chance

We had thought this too unlikely to matter. We then fed vLLM's own parsers 120,000 random calls, in the template's layout and three others, with and without merged steps.
`hermes` streams `{"amount":100}` as `{"amount": 10}`, and the template's space takes the place of the lost digit. The other three parsers spoilt no call that stayed valid JSON.

| What must be named, beside an equal count | Spoilt calls that pass, of 11,757 | Right calls in the template's layout that are asked for again: `hermes` | `llama3_json` |
|---|---|---|---|
| Nothing, as before | 1,653 | 0.4% | 0% |
| Every token of each value | 437 | 16% | 63% |
| **Each number, and the tokens on both sides** | 0 | 9% | 42% |
| Each value, and its delimiters | 0 | 19% | 95% |

Only the last is a proof for any parser. We took the third, and spare a row that has no space, since no parser was seen to lose part of a string unnoticed. The last would run nearly every call of Llama 3 twice, and fail most sampled ones with `stream_unsafe`.

## Wrong guesses

- We expected `hermes` to be right on plain calls. With the test's tokenizer it dropped a closing brace in 8 of 8, so all were written twice. The gate now adds a missing last brace, and the comparison shows whether that was all.
- The second request first went to a decoder without its fetch's salt, so the decoder read all 1,900 tokens of the prompt.

## Results

In the comparison of 2,278 answers on five set-ups, 26 were once errors for spoilt calls, and other spoilt calls passed as equal to the direct stream's. Now each must have what the model wrote. None is wrong, and none is an error.

## Limits

A doubted call fails if no way can repeat it: [some sampled answers with reasoning](bugs/X9203-call-after-sampled-reasoning-fails.md), or a syntax other than JSON and Python's where only raw text can be had.
A sampled model may write other arguments the second time, and `usage` counts the first. A second request rests on the engine's unstreamed parser, for the arguments of calls that have the stream's names.
