# Continuing an answer

**Partly superseded** by [asking-in-the-clients-mode](asking-in-the-clients-mode.md) and [continuing-from-token-ids](continuing-from-token-ids.md). Those are of 0.6.0.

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

## The rules in detail, as of 0.6.0

When an engine comes up, its gate finds which ways work, with about 25 requests for one token. It compares the lengths that the engine gives for their prompts, with thinking on, off and left alone.
It also learns vLLM's own cap on an answer, and whether the engine rejects the switch for thinking that a Messages request implies. Moved answers wait up to 15 s for that test.
They go last to an engine that continues nothing, and the gate logs a warning.

### From token ids

The gate asks `/tokenize` for the ids of the prompt, which must be as many as the first engine counted, and for those of the output so far. It sends both to `/v1/completions`.
That endpoint has no parsers, so the gate tells reasoning from text by `</think>` itself. Reasoning starts again if the request has `stop` or `logprobs`, or the model has other tags.

The gate parses no tool calls. Where one may begin, it sends the same prompt to the chat endpoint from one word earlier, and the engine's own parser reads the rest. That request brings its own `chat_template`.
Releases of vLLM after 0.10 accept one only with `--trust-request-chat-template`; without it, the answer goes on from there as a message.

### When vLLM writes an answer afresh

vLLM leaves some tokens out of its stream, and some of its parsers go by earlier text. So a move is in doubt if:

- the text, tokenized again, does not give the very ids that the first engine made. A special token causes that, as does an unusual spelling, or `stop` with reasoning
- the reasoning had tags that the gate does not know, or the continuation has a stray thinking tag
- the text names an offered tool within 128 bytes of what may open a call, and the next engine's parser gives no call there. After a move, such text is held back for those bytes

The model then writes the answer again, so a greedy or seeded one stays exact. An answer is sampled if it has a `temperature` and no `seed`, or as soon as that repeat writes another word.
A sampled answer goes on from the client's text, without the tokens that were left out. It can fail only if the doubt is about a parser, as with a call for `seed_oss`. The gate adds no `seed`, since one slows vLLM's sampler for the whole batch.

To learn the ids, the gate adds `return_token_ids` to each stream that may be greedy, and keeps their checksums in the event ids. With no ids every move is in doubt, as on vLLM before 0.10.2, with `echo`, or from a gate of 0.5.0.
Ids are not compared on other engines, nor for an answer with both images and reasoning. Reasoning that is hidden, or that a resuming client does not send back, is left out of the next prompt.

### As an unfinished message

The next engine gets the text with `continue_final_message: true`. Its parsers take the rest for new output, so the gate checks how that begins and ends:

| The continuation | The gate |
|---|---|
| Offers tools, on an engine not yet seen to find a call after text | Asks from a word earlier, and leaves that word out. After three tries that give other words, or one with over 6,000 tokens of context, it asks from the end |
| Falls silent before any text, gives none for its tokens, or opens with a call that may have been prose | Asks from a word earlier, and then has the answer written afresh |
| Still opens with a call | Believes it only if one of four trials, which the client never sees, shows that the parser finds a call after text |
| Still gives no text, and has `stop` | Asks once without `stop`, and ends the answer if a stop string comes |
| Comes labelled as reasoning | Sends it as text, once it is known not to be thinking |
| Completes a `stop` string that began before it | Ends the answer there |

A request with `input_ids`, `prompt_embeds`, its own `chat_template` or a `truncate_prompt_tokens` within reach is not continued as a message. Nor, with tools, is text that may have been outside gpt-oss's final channel.

### Counts

`usage` counts the prompt once, and each token as the engine that made it did. The client's cap and vLLM's own both cover the whole answer. `cached_tokens` is the last engine's.
If the last chunk before a move had several tokens, one may have been a tag that the client never saw. The next engine's count of the text usually settles that.
Otherwise `usage` takes the lower bound and the cap the upper, so an answer can be a few tokens short, but is never overcharged or over its cap.

An answer ends in `answer_failed` if:

- it fails on six instances in a row, each time within four tokens or by the death of its engine or machine within a minute. That stops a request that crashes engines. An engine that dies counts unless it refused the connection
- two engines in a row die under it, and then none is left

An answer is written afresh on an engine that continues nothing, and after a move on vLLM that is in doubt, because the text does not give the ids that the engine made or a parser needs the earlier text. A `seed` helps the model to write the same text, and without tools a grammar forces it.
