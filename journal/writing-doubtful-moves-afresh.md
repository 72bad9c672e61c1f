# Writing doubtful moves afresh

## The problem

A move on vLLM [infers the first engine's tokens from the client's text](continuing-from-token-ids.md). That gave other answers, silently, in two ways.
The parser saw only the rest, so `seed_oss`, `xlam` and `hunyuan_a13b` gave a call as text (X6002). And tokens that vLLM left out of its stream were missing from the next prompt (X6003).
`TestAMoveKeepsWhatOnlyTheEngineSaw` now breaks such answers after every event, once and twice, on real vLLM with a dictated model. Of its 432 answers, 173 differed from the direct one before this work, and none does after it.

## Options

Only the last two were built.

| | |
|---|---|
| Record the ids, with `return_token_ids` | 0.10.2 gives none for a chunk that a parser swallows, which are the ones in question. A client that resumes has only text. Ids would not give the parser its state |
| Prove at a gate's start that the parser needs no earlier text | The gate would have to know each model's syntax for calls, and what each parser waits for |
| Write afresh whenever the ids are fewer than the count | It also catches each answer in tokens that the tokenizer would not choose, and may fail those that were sampled |
| **The same, only if some token came with no text of its own** | The event id counts such tokens, in a seventh number that earlier releases ignore. The two known thinking tags are allowed for |
| **Write afresh if the head of a call names a tool and no call comes** | Every syntax has the name near its opening. A block of JSON with no tool's name waits for 128 bytes, and is not repeated |

A repeat takes no grammar here, since that would force the client's text without the tokens in doubt.

## What we got wrong

We first compared the ids with the lower bound of the count. But a dropped token just before the last chunk looks like a chunk of several tokens, whose last may be a swallowed tag.
The upper bound would repeat each answer whose call's tag shared a chunk with text, as is common on a busy engine. So between the bounds the continuation decides: it must open with a tag.
Our first form of that let it end at once instead, and `granite` showed the fault on real vLLM.

## What it costs

In the differential test, 11 of 1,563 moved answers are now written afresh that were continued before. All 11 are dictated in tokens that the tokenizer would not choose, and some also quote a call.
A `stop` string, a character of several tokens or a merged chunk each make tokens look silent, and such an answer is then repeated if its spelling is unusual too. How often a real model does that was not measured.

A sampled repeat needs the first run's seed, and only the move shows whether there will be one. So at first every stream to vLLM was given a seed. vLLM draws for each seeded request separately, which may slow a large batch on a GPU; we could not measure it.
The other choice was to fail nearly every sampled answer that has to be repeated. A seed is no promise either: another batch may round otherwise, and an answer that has already moved once was drawn in two runs. The client then gets `answer_failed`.

## Taking the seed out again

A review of "Write a moved answer afresh where vLLM would continue another" found that both costs were too high, and one more fault.

- **The seed.** In 0.10.2's `topk_topp_sampler.py`, one request with a generator takes the whole batch off FlashInfer, so that `top_p` sorts the vocabulary for every row at every step.
  `random_sample` also draws for each such request in a Python loop. PyTorch's profiler counted 256 draws a step for a batch of 256, against one. We did not time that on a GPU. 0.5.0 seeded only on engines that continue nothing.
- **The failures.** `TestASampledAnswerSurvivesADoubtfulMove` has real vLLM write other digits in each run, which no seed repeats, and breaks each answer after every event. 156 of its 372 answers ended in `answer_failed`.
- **The fault.** A repeat compared only the text. One that thought otherwise and then began with the same word went on as if it were the same answer.

| | |
|---|---|
| Ids from `return_token_ids`, or from `logprobs` | Not built. `serving_chat.py` skips a swallowed step before it makes the chunk that would carry either, and every request would pay |
| `skip_special_tokens: false`, with the gate removing them | Not built. Parsers and stop strings would see other text than they do directly, and it shows nothing that a parser drops |
| Go by `temperature` and `seed` alone | Most requests give no temperature, and the gate does not know the model's default. A greedy run on a GPU may differ too, and would fail |
| **Repeat until a word differs, and then go on from the client's text** | An answer that does not come out the same has no one right text. The reasoning is compared too, so the repeat ends early. A request with a temperature and no seed skips it |

That settles doubts about tokens. A call must still not pass as text, and the commonest doubt of that kind is a block of JSON that names a tool: a call to `xlam`, and prose to the other parsers.
`xlam` needs only the block, so a parser that has seen one from its opening is now believed. If a sampled answer broke inside the head of a call, the model writes again from the word before it, with three tries.

Now none of the 372 fails or differs, and the 432 greedy answers are still exact. The price is that a sampled answer's next prompt lacks any token that the stream left out.
The dictated model writes the head of a call the same each time; a real one may not, and then only a repeat is left.

## Recording the ids after all

Counts could still agree by chance (X6003): a skipped special token beside a word that is one token more when it is read again, or just before a chunk of several tokens.
We had twice turned `return_token_ids` down because 0.10.2 gives no ids for a swallowed step. That was the wrong question. The ids need not rebuild the prompt. They only have to test the one that the tokenizer gives.

- A skipped special token is not swallowed. Its chunk has no text, but it has its id.
- A swallowed step shows as a gap in the running count. The gate records a thinking tag there. If the tokenizer has that tag at that very place, and every other id agrees, the guess was right, since the parser changed its label there.
- Later releases send the swallowed steps too, with an empty delta, if asked for ids. We read that in their source, and tested it only on our model of vLLM.

So the mark has two checksums of ids, one up to the closing tag and one for the rest. There are two because a client may resume without its reasoning. The count of silent tokens, its three allowances and the tag that a continuation owed are gone.

| Option | Why not, or why |
|---|---|
| Write afresh after any token that had no event of its own | Not built. It costs nothing until a move. But a busy vLLM merges chunks, and `stop` or one emoji hides a token, so most greedy answers would pause for as long as they had run |
| A checksum of where each chunk's text ends | Not built. Within a merged chunk it is still a count |
| The ids themselves, sent to the router | Not built. A client that resumes elsewhere would lack them, and event ids would grow with the answer |
| **Checksums of the ids** | Exact, for about 10 bytes in each mark. vLLM then also lists the prompt's ids in its first chunk, so a request that says it is sampled is not asked for any |

All four cases of `TestAnAnswerIsWrittenAfreshUnlessItsTextGivesTheVeryIDs` went on from an unproved prompt before. One had not been counted as a fault: the same text in other tokens, after which a greedy model may write other words.
Nor had a second: with `stop`, 0.10.2's reasoning parser sends parts of its tags as reasoning and swallows some reasoning, and we had continued from that text.

On real vLLM all 2,124 answers of the differential test are still equal. Of its 1,563 moved answers, 825 now run again from the start, against about 472, which include those that broke before any text.
On the two thinking models we listed the streams that were repeated after a lookup. Each was dictated in an unusual spelling, or had `stop` with reasoning. How often a real model spells unusually was not measured.
A greedy answer that does so pauses at a move for as long as it had run. Writing 100,000 prompt ids took pydantic about 8 ms on a busy machine, which vLLM's server pays before the first token.

We first removed the prompt's ids from completions too. The differential test failed at once: 0.10.2 sends them there to every client, unasked.

## What is left

With `seed_oss`, whose parser waits for the end of the thinking, a sampled answer that moves before its call nearly always fails (R1).

A call whose opening matches none of the patterns, or whose name comes over 128 bytes after it, would still pass as text.
