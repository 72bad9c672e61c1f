# Other APIs

## The problem

Routers served only chat. The Vercel AI SDK's default model posts to `/v1/responses` and got a 404, and traffic sent around Ebbgate erases its offer.

## Where to translate

Passing each API through to the engine would need failover written for each: item ids, sequence numbers and the closing events that repeat the whole text would all
have to be rewritten after a failure, and neither API has running token counts. So Responses and Messages become chat at the edge. One reader turns chat chunks into blocks
of reasoning, text and calls, and each API writes those its own way. In a router the translation wraps the response writer, so every error, from a bad key to a memory refusal, has the API's shape.

Completions and embeddings cannot become chat, which would add a template. They go to the engine's own endpoints, through the same `Answer`: a completion is a chunk with no delta,
and an embedding is the unstreamed call that chat already needed. An embedding engine cannot answer a chat canary, so it is asked for a vector too.

Translated events have no ids. Resuming one at another router would mean rebuilding the translator's state from the client. Instead `resume` translates on the client's side
and speaks chat to routers, which took about 80 lines.

[A later entry](every-field.md) replaced the readers' own checks with a fate for every field.

## State

The Vercel AI SDK assumes that responses are stored, and sends earlier output back as `item_reference`. Its source showed that function calls come back whole, but reasoning and text by id.
A reference to reasoning is dropped, so its tool loops work as they come. A reference to text gets a 400 that names `store: false`. We thought of putting the text in its id,
but a stream must give the id before the text.

## Cost

`go test ./internal/serve/dialect ./internal/serve/chat -run '^$' -bench . -benchmem -cpu 1`, one run each on a busy shared machine:

| A router's work on a body | 200 B | 1 MB of text | 1 MB in 5,000 turns |
|---|---|---|---|
| Chat | 2.4 µs | 2.6 ms | 6.9 ms |
| Responses | 7.1 µs | 5.1 ms | 17 ms |
| Messages | 6.3 µs | 5.1 ms | 14 ms |
| Completions (one prompt) | 1.8 µs | 2.4 ms | 2.2 ms |

A translated body is read twice, which keeps one set of checks. An embeddings request took 2.1 µs at 200 B and 5.9 ms at 1 MB, where it unescaped its text twice; it now takes 3.0 ms.
A gate passes on 256 vectors of 1,024 numbers in 6.3 ms.

The worst gap was in streams, which chat relays without decoding:

| A token of a 10,000-token stream | Encoding a map for each event | Appending bytes for a delta |
|---|---|---|
| Responses | 3.8 µs, 26 allocations | 0.62 µs, 1 |
| Messages | 3.0 µs, 22 allocations | 0.60 µs, 1 |

The other events are still maps, which are easier to read. They make a whole stream of 10 tokens cost 38 µs for Responses and 16 µs for Messages.

## What was run

Against llama.cpp 9222 with a tiny model, the Node SDKs of OpenAI, Anthropic and Vercel each stream an answer whose engine is killed in its reasoning or its text, and get every token once.
Their tool loops run against the simulator, since the tiny model makes no calls. vLLM and SGLang were not run.

## The rules in detail, as of 0.6.0

| | Responses | Messages |
|---|---|---|
| An answer that the engine cut off | `incomplete`, with the engine's reason | `max_tokens`, with any other reason in `ebbgate_finish_reason` |
| Tool arguments that are not a JSON object | Given as they are for a function, and `answer_failed` for any other tool | `answer_failed` |
| Such a call in an answer that was cut off | `incomplete` for a function, and otherwise left out | Left out |
| A stream that fails | `error`, then `response.failed` | `error` |
| A stream with no event for 10 s | `keepalive` | `ping` |
| Reasoning | Its text, which is also its summary if one is asked for | A thinking block, empty with `display: omitted`. A model that always thinks gives one unasked |

| | Served | Rejected, since the server would run them |
|---|---|---|
| Responses | `function`, `custom`, `namespace`, `shell`, `local_shell`, `apply_patch`, `computer`, `computer_use_preview`, `tool_search` | `file_search`, `mcp`, `code_interpreter`, `image_generation`, programmatic calls, a shell in a container |
| Messages | Custom tools, `bash`, `text_editor`, `memory`, `computer`, `wait`, and the computer and browser toolsets | `web_search`, `web_fetch`, `code_execution`, `advisor`, MCP servers |

Many chat templates reject some forms of message. So opening system and developer messages become one, a later one becomes a user's turn in `<system>` tags, and tool results are put in the order of their calls.
Responses and Messages also join messages in a row with one role, and put a tool's images in a user's turn.
