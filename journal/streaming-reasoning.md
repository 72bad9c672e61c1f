# Streaming reasoning

## The problem

Release 0.2.0 held back everything from the first chunk of reasoning, since only plain text could be continued. On a mock that thinks for 3 s and
writes for 3 s, the first token came after 6.1 s, against a 1 s target. It now comes with the engine's.

Holding back had also hidden a second fault. vLLM's reasoning parsers take output for thinking until a closing tag, and in a continuation that tag came in an earlier run.
On a mock that does so, 0.2.0 gave 20 of 150 words as text and the rest as `reasoning`, then `stop`. All 150 are now text, with a longest gap of 0.52 s.

## Unfinished reasoning

| Option | |
|---|---|
| Always start again | Simple, but a long thought is paid for twice |
| Always continue | A template that drops or closes the reasoning would have the model start again unmarked, or write its answer as reasoning |
| **Continue where a probe shows that it works, else start again with a marker** | Chosen |

The probe renders prompts and runs no model. It asks one question four ways: does another last word change the prompt's last token? That works on opaque
token ids, so it needs no list of thinking tags. We considered a probe that generates, which would also see the parser's labels, and did not build it: it wakes an idle
instance, and it cannot tell new thinking from mislabelled text until its own answer ends.

Real llama.cpp 9222 continues both reasoning and text, with the right labels. To show that, the tiny model got a chain of 400 distinct tokens between two tags.
vLLM was not run. We expect most of its templates to start again.

We first meant a restart to reset the text that the router keeps. Instead that text only grows, and an event's id says how many bytes at its end are
content and reasoning. So routers needed no change, and a client that returns only its content, as 0.2.0's does, still resumes. A restart looks like progress to
a router, so a request that crashes engines in mid-thought would have gone round for ever. The id counts restarts, and allows eight.

## Text labelled as reasoning

The probe and the guess below were later [replaced](proof-on-the-serving-path.md).

It is either the rest of the text, or a model that thinks anew. Holding it until `stop` or content tells them apart, but stalls the stream. So:

- If the probe showed that the prompt ends in the text, it is text at once.
- With no probe, it is held for 24 chunks, and for as long as it opens with the earlier reasoning's first word. This is a guess, and is wrong for
  an engine that cannot be probed, ignores `continue_final_message` and opens its thoughts differently.

**What we missed.** A drill on real processes, with a template that drops reasoning, lost 1 of 1,579 requests: it ended cleanly with 200 garbled tokens. A parser that still
waits for the end of thinking runs no tool parser, so the tool call came as reasoning, and we sent it on as text. Continuations that offer tools now switch thinking off. vLLM's Qwen3 parser
obeys that, and the simulator was taught to. For an engine that does not, the output is held, and fails if it names a tool, as every call must. The same drill then lost none,
with 42 recoveries and 23 restarts. One with three rounds of machine kills and a router's lost none of 962, with 73 and 27. All on simulated accelerators.

## The rest of what was held back

| Was held | Now |
|---|---|
| `logprobs`, token ids | They stream, and the gate keeps those events for a replay. A token without text waits for the next text, since it may be part of a call |
| `include_reasoning: false` | The gate drops the reasoning, so it also sees that the engine works |
| A last assistant message without the flag | The probe says whether this engine continues it or starts a turn |
| `n` above 1 | The first choice streams. After a failure it is continued, and a second call makes the others. Streaming all would need a text and a call for each |

## Errors at the right time

- The first heartbeat sent a 200 after 0.5 s, so a slower 400 came inside it. The status now waits for the engine's first event, up to 20 s.
- llama.cpp takes `logprobs` with tools only unstreamed, and vLLM `prompt_logprobs`. A list of such fields would always lag the engines, so any rejected request that
  its client did not stream is tried once unstreamed. A bad one costs a second rejection.
- An answer that fills its context or 64 MiB ends with `length`. Any other error after the first token is a 502.
