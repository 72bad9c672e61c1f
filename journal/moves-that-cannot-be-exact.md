# Moves that cannot be exact

Real engines here are vLLM 0.10.2 and llama.cpp build 9222, with tiny models on CPUs. SGLang's part follows its source, and has met only mocks.

## The problem

0.7.0 knowingly let a sampled answer go on under a changed prompt, or with a penalty that started again ([WA3](moves-that-keep-everything.md#what-is-left)). One engine's death was enough.
An earlier try at failing all such moves (56a831d1) was reverted: it held back the text of Qwen3's usual settings for 4 s, and failed 2 of 60 right answers on llama.cpp.
The aim was no silent change, while chat with tools, reasoning and common settings still streams and survives.

## The prompt of a message

Only vLLM names a prompt's ids. The other engines give its length, and a length that differs has two causes: the template changed something, or the model chose other tokens than its tokenizer would.

| Option | Result |
|---|---|
| Require the count of the tokens that were made (56a831d1) | Fails right answers, as above |
| Allow a share of the count | Passes an empty thinking block, four tokens, in any answer of some length. Not built |
| Continue llama.cpp at `/completion`, from `/apply-template` | Exact, but the gate would have to be its reasoning and tool parser. Not built |
| **Ask the engine's tokenizer how long the output is, and require either count** | One more small call in each sampled move. 50 of 50 answers survive on llama.cpp, 10 of them nearly random text |

The tokenizer's count may be out by one at the seam, and by up to eight where a template is proved to frame the reasoning. So a change of one token, such as a trimmed line break, still passes.
An engine with no tokenizer is trusted only if its proof showed that the template appends the text and nothing else.

SGLang has no member for a message's reasoning, so 0.7.0 switched thinking off and dropped it. With the check alone, every sampled answer with reasoning would have failed there.
SGLang appends a message's text as it is, so the reasoning now goes into that text between its tags, with `separate_reasoning: false`. The same count shows whether `</think>` is the model's own tag.

## Penalties

A call is sent only if it carries each penalty. Otherwise the model writes the client's text again under a grammar, which keeps every penalty, since that text is then the engine's own output.
A grammar bans added tokens, so it is not used with tools or after reasoning. Those answers end in `answer_failed`, with the cause.

The bias is no longer cut at 1,024 tokens. Long reasoning passes that number, and 0.10.2 has no such limit. An engine that has one refuses the bias, which is an error like any other refusal.
Text under a tool parser now has its draws turned down too, which covers requests with both tools and an unknown field.

## A presence penalty inside a tool call

A call's parser must see it whole, and hides most of its tokens, so no single draw of the stream can be turned down. With the bias alone, a token that is new inside the call escapes the penalty.
In our test a model names Rome and then tosses a coin between Rome and Oslo. Under the penalty Rome should come again 27% of the time, and with the bias alone it has its 50%.

| Option | What is wrong |
|---|---|
| The engine's penalty alone, as in 0.7.0 | Each earlier token escapes it once |
| A bias and the engine's penalty | An earlier token has it twice from its second use, which is likely to spoil a path that the call repeats |
| A bias alone, which we kept for a while | As above |
| An error | Fails Qwen3's usual settings whenever an engine dies between a sentence and the end of its call |
| Hold the text back | Exact, but such requests never stream their text |
| Draw the call as a completion, then force it through the parser by a grammar | A grammar bans added tokens, and parsers that go by ids miss a tag that is spelt out. Not built |
| **Draw the held call again as completions, turning draws down as in text** | The call is decoded twice, in pieces of up to 32 tokens, and something must then read it |

The gate already read raw calls in JSON and Python, for [spoilt streams](checking-streamed-calls.md). The text of the new draw comes from `/detokenize`, which drops the space before a sign in some tokenizers. So it is trusted only if it gives the same ids again, or if a probe keeps its spaces.

For other syntaxes we first kept the streamed call if the chat template rendered it as the very ids of the new draw. That needs two draws to agree, and a template that writes calls as the model does: on real vLLM with `qwen3_coder` and our test's template, 6 of 15 moved answers failed.
Now the engine is asked once more, greedily and with `allowed_token_ids` set to the draw's own, and its parser's reading counts only if the ids come out the same. None of the 15 fails, nor any of 15 each with `hermes` (under two reasoning parsers), `mistral` and `deepseek_v31`.
That model is dictated. A real one will not repeat a long call in such a syntax if it once took a less likely token that is elsewhere in the call too, and then the answer ends in an error. How often was not measured.

Two things are not exact. Whether a call comes at all is decided by the first draw, and the second is tried up to three times for one. And a field that Ebbgate does not know is passed to the completions, which may not read it.

On real vLLM, four common sets of settings with tools and reasoning survive a break after every event (`TestOrdinarySampledChatSurvivesAMoveAnywhere`).

## Hidden reasoning

With `include_reasoning: false` the gate dropped the reasoning, so after one engine's death the next model went on from the text alone. An error would have failed every such answer that moved.

| Option | What is wrong |
|---|---|
| Hold the text back | Such requests never stream |
| Send the router each piece of reasoning, with no event | A move could go on inside the reasoning, but each hidden token would cost a message. Not built |
| **Send it once, with the first text** | Until then a move starts afresh, which the client cannot see |

The router's text already had a place for reasoning, and the mark its checksum, so no message changed. Replays leave it out. An answer that is handed to another gate is stripped of it, since a gate of 0.7.0 would replay it.

## What it costs

These moves ended with a changed answer, and now end in an error. Each needs a sampled answer, or a repeat that differs, whose engine dies after its text has begun.

| Engine | Request |
|---|---|
| SGLang | A presence or repetition penalty, with tools or reasoning. Without either it survives, and pauses for as long as its text took |
| vLLM | An image, with reasoning, or with tools and a presence penalty |
| vLLM | A penalty with tools or reasoning, if the engine refuses the bias, as under speculative decoding. The same for a presence penalty with no prefix cache, after a worker or past 6,000 tokens |
| vLLM | Reasoning, and a stop string that may end inside a special token: see below |
| vLLM | A presence penalty and a tool call whose second draw cannot be read, as above |
| Any | Hidden reasoning, if the router fails too |
| Any | Reasoning that the template drops. With no tokenizer, any reasoning whose count differs |

Reasoning that a client leaves out of its resume is still left out of a sampled continuation (WA3). That takes two failures, and the manual has always let such a client go on, so an error would break programs that follow it.

## A stop string's lag

vLLM holds back as many characters as could begin a stop string, but gives its reasoning parser the tokens at once. The parser swallows the step of `</think>`, and with it eight other characters.
A greedy answer was rightly written afresh after that. But its repeat began with `<think>` in pieces, seemed to differ, and the answer went on from the spoilt text (PB5).

Our first guess was that comparing the tag in pieces would do. It does only if both engines cut their chunks alike, since the chunks decide which characters are lost.
So the gate now takes the stop string out itself whenever the vocabulary has tags for thinking, as it already did with tools. The stream is then right with no fault too, and moves from ids with no repeat.
A seeded test of 1,500 chunkings and breaks gives the model's own text each time, and failed on its first seed before.

A string that may end inside a special token, such as `end`, is still left to the engine. Such an answer with reasoning is finished only by a repeat.
The same test found one more case there: with a long string, brief thinking is over before any of it shows, and its rest comes as text.

## Choosing an engine that can go on

An audit with no faults then lost an answer. Half of its engines have a template that drops reasoning, and a resumed answer had gone to one of those, though the other half could have continued it exactly.
A proposal now says that its answer has text after reasoning, and an engine that cannot be given reasoning takes it only as a last resort.

With three of six machines dropping reasoning, we killed two of the other three under 100 such answers. Before the change 17 failed, and after it 6, in one run each.
Those six probably found no room in time on the one suitable machine, and went to a last resort. We did not trace them.
