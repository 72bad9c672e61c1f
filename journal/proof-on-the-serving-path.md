# Proof on the serving path

## The problem

A gate asked an engine to render prompts, and believed it. vLLM renders gpt-oss by a Jinja template for `/tokenize` and by Harmony for chat, and only the first continues a message.
So after a failover the model thought anew, the gate took that for the mislabelled rest of the text, and the client got the thinking as its answer, ending in `[DONE]`.
In the same way SGLang lists an adapter under a name for which it serves the base model. Both were shown on mocks that follow those engines' sources; neither engine was run.

## Continuing

| Option | |
|---|---|
| A list of models and engines that do not continue | Always behind the engines |
| Have the model continue "1 2 3", and read what it says | Depends on the model's wits, and a thinking model needs many tokens |
| Check each real continuation by its prompt's length | A new turn adds about four tokens, which is within what tokenizing the text again can change |
| **Requests for one token, compared by the prompt lengths that the engine reports** | Chosen |

The text is continued if a longer start makes a longer prompt, and one of these holds: the prompt is the question's plus the word; the flag alone makes it shorter;
or a rendering of the very same length ends in the word. Unfinished reasoning needs that rendering. It costs six to ten tokens when an engine comes up, which an earlier design avoided
so as not to wake an instance. That was the wrong thing to save.

The label of the one token shows something that no rendering can. If the prompt is the question's plus the word, and the next token is reasoning, the text lies in a thinking block
that the template opened. We expect that of SGLang with such templates. The gate then tries again with thinking switched off.

Real llama.cpp 9222 proves text and reasoning with its Jinja templates, and fails the test with a built-in one and `--no-prefill-assistant`.

An engine that proves nothing used to get the benefit of the doubt, with a guess from the first 24 chunks and the first word of the earlier thinking. That guess is gone. Such an engine
starts again, and the answer ends in an error unless it says the same. For a sampled gpt-oss answer on vLLM that is nearly always an error, where it used to be a wrong answer.

## Adapters

An engine heeds a name if it serves the adapter and rejects a name that cannot exist. One that checks no names passes if the two answers differ, and the adapter's comes out the same twice.
Comparing logprobs with the base model's was the other option, but batching alone changes them.

## What a property test found

Random conversations go through a real router and gates on all four APIs, once whole and once with a failure at a random event, on four kinds of scripted engine.
`go test ./internal/serve/router -run AFailoverAtAnyToken -failover-cases 3000` plays 12,000 pairs, and all are equal in text, calls, stop reason and usage. At first they were not:

| Fault | Fix |
|---|---|
| Whitespace that a template trims was made twice and counted twice, so a capped answer lost its last tokens | Such tokens count only once text follows them |
| Whitespace after reasoning, as Qwen writes, was sent twice if the reasoning was continued or began again | It is dropped like trimmed whitespace |
| With a `seed`, the second choice was a copy of the first, since it was choice 0 of a new call | That call gets the next seed |
| Several choices lost their end tokens from the usage if the engine died just before its last chunk | Each choice's running count is kept |

The count of cached tokens is left out of the comparison, since it describes whichever engine ran last. The test cannot see a token that is only partly whitespace, such as a full stop with a line break.
That is still counted twice.

The test of an engine's 400 in mid-answer found one more. Its stream went back to the pool still muted, so the canary on that connection never woke, and a healthy engine was called hung.

## A proof that is cut short

One broken connection among a proof's dozen requests left the engine unproved until the next asking, 5 s later. An answer that moved to it in that time restarted its reasoning, which failed 4 of 20 runs of a test on llama.cpp.
The proof now starts again at once, up to five times.
