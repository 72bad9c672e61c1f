# A fate for every field

## The problem

The first translation of Responses and Messages ([other-apis](other-apis.md)) read the fields that its author had thought of, and passed over the rest. Mock engines and real clients showed what that loses:

| Sent or said | What 0.3.0 did |
|---|---|
| A tool result with `is_error` | The model saw a success |
| A second system message, which Claude Code and Codex both send in their first request | Qwen 3.5's template rejects it, and gpt-oss's skips it |
| Tool arguments that are not JSON | A sound-looking call with `{}` |
| Two calls streamed with one index | One merged call |
| SGLang's stop after a bad token, and vLLM's after a loop | A normal end |
| Codex's default tools | A 400 |

These are one fault: nothing said what should become of a field, so the default was to lose it.

## Options

| Option | Why not |
|---|---|
| A case for each report | The SDKs' request types reach about 870 fields and alternatives for Messages and 560 for Responses, and grow with each release |
| Decode into the SDKs' Go types | They drop unknown members too, and would put both SDKs in the product |
| Mark each member as it is read, and reject the unread | A rejection could give no reason, and nothing could be compared with an SDK without running every path |
| **One table for each API, checked before anything reads the request** | Chosen |

The table gives each field one of three fates, and the reason if it is not carried. Readers then need no checks of their own.
A table can be incomplete or can lie, so there is a test for each:

- One walks the SDKs' types, and fails on a field or variant that the table lacks.
- One builds a request around each entry. A carried field must change what the engine or the client gets, an ignored one must not, and a rejected one must get a 400 that points at it.

| Entries tried, counting each place where one can stand | Carried | Ignored | Rejected |
|---|---|---|---|
| Messages | 340 | 123 | 124 |
| Responses | 215 | 155 | 122 |

The first test paid at once. We wrote the Messages table from Anthropic's Go SDK, and its Node SDK had five more things, among them `status: "failed"` on a tool result: the same fault as `is_error`.
The test reads the Node SDK's declarations, in 0.7 s. Importing the Go SDK was tried first. It took 60 s of CPU to compile and added 12 modules.

Unknown fields at the top still reach the engine, since that is how clients use an engine's own options. Deeper ones are rejected, as both real APIs do.
Chat is the engines' own API, so its table carries nearly everything whole, and rejects only what engines accept and ignore.

## Where a later system message goes

| Option | Result |
|---|---|
| Leave it | Rejected or skipped, by the template |
| Move it into the first | It applies too early, and each new one changes the prompt's start, so the engine reads the whole conversation again |
| Append it to a tool result | Models are trained to distrust instructions there |
| Probe each template, and rewrite only where needed | Routers hash a prompt before they know its engine, so the hash would not be of what is cached |
| **Tags in a user's turn, in place** | Chosen. Each turn's messages stay a prefix of the next one's, which a test holds |

Only the first and the last were run. The cost is that a template which does take later system messages sees tags instead, and that one which drops reasoning at each user's turn drops it here too.
It is done once, in `chat`, so it covers all three APIs.

## What comes back

**Broken arguments.** Responses gives arguments as text, so its client sees the fault; Codex tells the model, and goes on. Messages has only an object. Streaming the broken text is worse than `{}`:
clients parse as much as they can, so `{"region":"eu","dry_run":True}` could run without its dry run. So the answer fails, and Claude Code asks again.
A broken call that comes back in a later request is wrapped in an object, or an engine that parses it would fail every turn from then on.

**A made-up stop.** We first meant to fail any stop string that the client had not given. But SGLang adds its own templates' stop strings. Those are all markup, so only plain words count as the engine giving up.
It is then a failure like any other, and the answer is continued.

**Logprobs.** llama.cpp streams no entry for a token that may begin a stop string. An unstreamed request with logprobs is now asked for whole, which costs the gate its view of each token.
The first version did not tell the gate to expect that silence. Its test passed anyway, since hidden tokens excuse a silent run when no other run can claim them.
With a withheld call beside it, a 16 s answer never finished. The test now has that neighbour.

**Usage.** An engine that continues an answer counts the earlier reasoning as prompt. So the count of reasoning travels in the event id, and the gate counts it for engines that do not.

**Thinking that was not asked for** is switched off. If a model thinks anyway its block is still shown: dropping it would break the model's next turn in a tool loop.

## Tools

Engines have only functions, so every tool that the client runs becomes one. The makers' built-in tools have no schema on the wire, and ours are written from the SDKs' types; a test compares the two toolsets with those.
No capable model has used them, so how well their descriptions work is not known.

Codex offers `web_search` in every request. Rejecting it rejects Codex, and dropping it would be silent, so it is left out and the response says so.
In Messages it is still rejected. Claude Code's search is a tool of its own that makes a second request, and a model with no search would invent the results.

## Real agents

The tiny model gained a form that says 120 tokens, calls one tool, and reports. So Claude Code 2.1.359 and Codex 0.180.0 run their whole loop on real llama.cpp, with its template, grammar and parser,
and an engine is killed in each of the two answers. Both finish with four engine runs and no repeated request. The template shows only the end of each message, so this says nothing of long prompts.

Against a scripted mock they also ran deferred tools, images in results, failed tools, broken arguments, namespaces, custom tools, subagents and compaction.
That found one gap: Codex's `agent_message`, which is only in the SDK's beta types. The test now walks those too.

## Cost

`go test ./internal/serve/dialect -run '^$' -bench . -cpu 1`, the best of five runs on a busy machine. The later figures include other changes of the time: hashing prefixes, and the outline of a body.

| A router's work on a body, before and after | 200 B | 1 MB of text | 1 MB in 5,000 turns |
|---|---|---|---|
| Chat | 3 and 10 µs | 3.4 and 1.9 ms | 6 and 12 ms |
| Responses | 9 and 28 µs | 6.8 and 13 ms | 15 and 22 ms |
| Messages | 8 and 26 µs | 7.5 and 10 ms | 15 and 26 ms |

A streamed token costs about what it did. The check first tripled the cost of a long body, because gjson decodes every string that it passes.
A cursor that skips strings removed most of that, and was dropped when the outline made it needless: the check now walks a copy whose long strings are cut.

## The rules in detail, as of 0.6.0

| Fate | Examples |
|---|---|
| Rejected | What needs stored state, moderation or compaction on the server. Citations, `task_budget`, a document by its URL, and two different tools of one name. Chat's `functions` and `web_search_options`, which engines ignore |
| Rejected, since they direct an engine's networking | vLLM's `kv_transfer_params` and `ec_transfer_params`, also inside `vllm_xargs`. SGLang's `bootstrap_*` fields and choices of rank. `disaggregated_params` |
| Ignored | Hints for caches, billing and speed. The ids, citations and redacted thinking of earlier answers. `store`, and `truncation`, since a prompt that does not fit is rejected |

An effort that the engine lacks gets a 400 that names your field. vLLM 0.10.2 has only `low`, `medium` and `high`.
A `thread` in Messages is rejected in the words at which the tool runner of Anthropic's SDK goes on without one.

Many chat templates skip or reject some forms of message, so the model gets these in another form. Only the first four rows apply to chat itself.

| Sent | The model gets |
|---|---|
| Opening system and developer messages | One system message |
| A later one | Its text between `<system>` tags, in a user's turn at the same place |
| Tool results in another order than their calls | Each in its call's place. A call that has none yet gets a note, if a later call has one |
| A last message from the assistant, in Responses or with `add_generation_prompt: true` | A new turn after it. An engine that would continue the message, as llama.cpp does, gets an empty user's turn between them |
| Messages in a row with one role | One message, with a blank line between them |
| A failed or unfinished tool result | The result, after a sentence that says so. In Responses, `success` and the like mean `completed`, and any unknown `status` is quoted to the model |
| An image or file in a tool result, or a result that comes turns later | A user's turn after the tool results |
| A document's title and context | Tags around the document |
