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
So the gate has the template write the streamed calls, and lays the two rows of tokens side by side from their ends. A lost or repeated token shifts the named ones out of place.

The check could pass a wrong call only if, between two named tokens, the model's layout differed from its template's by just as many tokens as the parser lost, or if its stream named so few tokens that all of them met their like by chance.

A call that fails it may still be right, as when the model spaces its JSON in another way. An id that the template prints is left out of the comparison, and its name put first. A doubted call is asked for again from the exact prompt, reasoning and text, unstreamed.
`deepseek_r1` labels all of that reply as reasoning, later releases may refuse the request's template, and `llama3_json` misses nested arguments even unstreamed. In those cases the gate has the raw text, and reads JSON or pythonic calls from it.
The last way is the client's own request, which counts if it gives the same calls, or the same text before them.
An answer that ends with no call after more than eight silent tokens is asked for in the same ways, and stands if they find none. If it is sampled, a call counts only if it has as many tokens as were silent.
An answer that was cut off cannot be asked for again, so it keeps only the calls that pass.

## Wrong guesses

- We expected `hermes` to be right on plain calls. With the test's tokenizer it dropped a closing brace in 8 of 8, so all were written twice. The gate now adds a missing last brace, and the comparison shows whether that was all.
- The second request first went to a decoder without its fetch's salt, so the decoder read all 1,900 tokens of the prompt.

## Results

In the comparison of 2,278 answers on five set-ups, 26 were once errors for spoilt calls, and other spoilt calls passed as equal to the direct stream's. Now each must have what the model wrote. None is wrong, and none is an error.

## Limits

A doubted call fails if no way can repeat it: a sampled answer with both images and reasoning, or a syntax other than JSON and Python's where only raw text can be had.
A sampled model may write other arguments the second time, and `usage` counts the first. A second request still rests on the engine's unstreamed parser.
