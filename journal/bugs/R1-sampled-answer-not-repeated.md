# A sampled answer failed on an engine that cannot continue it (partly open)

**Found by** the request-path check, on a mock.

**How it showed.** Such an engine, as vLLM is for gpt-oss, writes the answer afresh. A model that samples wrote other text, and the client got `answer_failed`.

**Fix.** After other text, the gate asks once more with a grammar: the client's text, and then anything. vLLM, SGLang and llama.cpp each take one. The output is still compared, so an engine that ignores it gives the same error as before.

| Option | |
|---|---|
| Hold every answer back on such an engine | Nothing would stream there |
| A user's turn that says to go on | The model answers another prompt, and may apologise or start again |
| `/v1/completions` with the rendered prompt | The proof failed because that rendering is not the one that is served, and no parser would read the output |

**Test.** `TestASampledAnswerIsWrittenAgainUnderAGrammar`, and `TestLlamaCppIsHeldToTextThatItCannotContinue` on the real engine. No real vLLM or SGLang was run.

**Cost.** One more request, and the time to compile the grammar and write the text again.

**A seed.** A grammar masks special tokens, so with tools on offer it could silently prevent a call, and llama.cpp rejects the pair. So a stream on such an engine now gets a `seed` from its id, unless it has one.
A fresh run then draws the same tokens, thinking included, and needs no grammar: `TestASampledAnswerIsWrittenAgainFromItsSeed`. vLLM samples a seeded request a little more slowly.

**Left open.** SGLang heeds a seed only in its deterministic mode, and on accelerators another batch can change a draw. A first engine that can continue is sent no seed.
On llama.cpp, gpt-oss's final message [is now continued](X2801-gpt-oss-with-tools-pauses.md) with tools on offer, and needs no seed.
Holding back every such answer would end the rest, but the text of every request with tools would come in one piece. Where neither seed nor grammar holds, the answer still fails:
`TestASampledAnswerSurvivesAFailoverToAnEngineThatCannotContinueIt` is expected to fail.

**Why no fix is left.** The client holds a text T. A right end must come from the same model with T as its output so far. That state can be put into an engine in three ways: T is given as the prompt's end, the engine is forced to write T, or it writes T by itself.
The case is defined by the first being refused and the second being unavailable. The rest were weighed, and not built:

| Option | Why not |
|---|---|
| Run again until the text matches | With a mean chance of 0.7 a token, 20 tokens take about 1,250 runs, and 100 tokens over 10^15 |
| Force T with `logit_bias` or `allowed_token_ids` | Both hold for the whole output, not for one place in it |
| Take the grammar with tools on offer too | The model could not then call a tool, and nothing would show that it meant to. That is a wrong answer in place of an error |
| Join another run's text at a word that both share | The end would follow from text that the client never had |
| Run each such answer on two engines from the start | They agree only if a seed holds, which is the case that already works |
| Send nothing until the answer is whole | It ends the failure, but every such stream then misses its first token's target, with no fault. A client has that today with `stream: false` |

So on such an engine an answer cannot both stream and survive. It streams, and a failure ends it in a clear error, never in other text.
