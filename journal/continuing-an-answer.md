# Continuing an answer

Release 0.6.0 replaced parts of this: see [asking in the client's mode](asking-in-the-clients-mode.md) and [continuing from token ids](continuing-from-token-ids.md).

## The problem

An accepted request must get one whole answer, even if its engine, its gate and its router all die. An engine can continue plain text,
given as a partial assistant message, and nothing else. No official client reconnects, and all three take a stream that simply stops for a
success. At Larkspur's peak about 1.25 million tokens a second pass through whatever does this work.

## Who remembers

When the router and the machine die together, only the client is left. So each event's id holds all that the next gate needs except the
text: completion id, model, revision, token counts and a checksum. The client returns the text itself.

The checksum is there for sampling. A gate that was only cut off goes on with its own version of the answer, while another continues from
the same prefix. Counts alone would let a client attach to the wrong one and get a splice of two answers.

A gate keeps an answer's text and not its events, about 9 bytes a simulated token against about 300. The price is that a client which falls
behind gets the missed text as one chunk, and that anything else in a chunk, such as `logprobs`, cannot be replayed. Those requests are held back.

## What to hold back

Deciding from the request alone would hold every answer that merely offers tools, and would miss reasoning, which a model produces
unasked. So the decision is made on the stream: text flows until the first chunk that is not text, and everything from there is the tail.
The finish reason is the start of a tail too, which means that a client never sees it before an error that vLLM sends afterwards.

The cost falls on reasoning models: nothing shows until the end. `stream_unsafe` gives that choice to each key. Not tried: releasing the
reasoning once the text starts, and continuing from the text alone.

## Translating a token

`go test ./internal/serve/chat -run '^$' -bench Token -benchmem`, on vLLM-shaped events, on a busy 32-core AMD EPYC:

| | Time an event | Allocations |
|---|---|---|
| Decode, edit and encode with `encoding/json` | 11.0 to 11.8 µs | 78 |
| Validate, scan with gjson, copy the members as they are | 2.0 to 2.2 µs | 0 |

The second also makes the event id and frames the event, and it leaves 64-bit numbers alone. At peak it is under 3 cores over 1,000
machines, so we stopped there.

## What real engines changed

The first version was written from notes on the engines. Running llama.cpp (build 9222) and reading vLLM's source showed:

| We assumed | In fact | Now |
|---|---|---|
| One usage chunk closes a stream | With `n=2`, llama.cpp sends one for each choice | They are summed |
| The usage chunk holds only usage | vLLM puts `system_fingerprint` and `metrics` only there | Its other members are kept |
| A client's request ID is harmless to pass on | A repeated one has crashed vLLM (its issues 10583 and 15041) | Each run gets a suffix |
| A working engine keeps sending | With `include_reasoning: false`, vLLM is silent while it reasons | Such a request may pause, and is held back |
| `n` is the number of choices | llama.cpp prefers `n_cmpl` | One spelling goes to the engine |

Chat templates that trim a message hide the whitespace at the end of the text, so after a failover on vLLM the model writes it again.
Dropping whitespace that matches, on every engine, would also drop some that is meant, such as a second line break. Trimming the text ourselves
would make all engines alike, but the model would choose its separator afresh even where it could have gone on exactly. So the gate asks: it has
`/tokenize` render an open-ended message with and without a last line break. Equal tokens mean that the model never sees that whitespace, and only then is
the repeat dropped. This was tested against a scripted engine, not against vLLM.
llama.cpp does not have the problem: with a trimming template, with and without tools, it went on exactly from a trailing space or line break.

A test with a purely random model can only show that some text arrived. `internal/lab/tinymodel` ties the output layer to the embedding, so
that the real server recites a known cycle, and a lost or repeated token shows.

## What a gate changes in a request

A gate streams from its engine unless the engine takes the request only unstreamed, and drops reasoning itself for `include_reasoning: false`. The larger of `n` and `n_cmpl` goes on as `n`.
The fields that it reads must be in lower case. An answer is whole when every choice has a finish reason and no event was an error: neither `[DONE]` nor a clean close counts, and
vLLM's finish reason `abort` is a failure.

A continuation has `add_generation_prompt: false`, and `max_tokens` and `min_tokens` reduced by the tokens already sent. Unfinished reasoning is continued only if the rendered prompt ends in it, as on llama.cpp.

A prompt is first estimated, at a token for 4 bytes of text, tool calls and tool definitions, and 1,024 for an image, sound or file. The estimate never rejects one, so a prompt that is far too long
needs room like any long one, and may get a 429 before its 400. Checking a 1 KiB request takes 5 µs (`go test ./internal/serve/chat -run '^$' -bench .`, on a shared AMD EPYC).
