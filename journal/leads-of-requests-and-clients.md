# The leads of the checks of requests and clients

Each lead that those two checks of 0.4.0 left, and what came of it. Runs were on real processes with mock or simulated engines, unless a row says otherwise.

| Lead | Outcome |
|---|---|
| A resume after the finish event, with its gate paused, spoils the key | Gone: a later repeat got the whole answer. The resume itself waited 30 s and got `answer_failed`: [fixed](bugs/K3-resume-after-the-finish.md) |
| A key with another body gets a 422 after its 2 minutes | [Did not show](bugs/K3-resume-after-the-finish.md), in a test of the core |
| llama.cpp dies between its finish and its usage | [Fixed](bugs/R8-usage-short-after-finish.md) |
| A client leaves behind a stray line break | [Fixed](bugs/R5-stray-line-break-hides-leaving.md) |
| A moved answer that every engine gives a 503 loops | It ends after 10 minutes. Meanwhile it shut a pool of two to 50 of 72 other requests: [fixed](bugs/R7-moved-answer-shuts-engines.md) |
| An edit of a class strands its answers | [Fixed](bugs/R7-class-edit-fails-running-answer.md) |
| `input_ids`, `truncate_prompt_tokens`, and a cap that fills the context | Fixed: [the first two](bugs/R1-own-prompt-continued.md), and [the third](bugs/X405-overlap-passes-context.md) |
| llama.cpp builds that echo a prefill | [Fixed](bugs/R1-hidden-reasoning-drops-text.md), on a mock. No such build was run |
| Partitions | [Fixed](bugs/K2-partition-answers-twice.md) |
| Two API keys with one `Idempotency-Key` | No bug: two runs, two ids, both whole |
| With a pool dead, `connect` ends after 61 s | No bug. A router gives up after 20 s, as three did in turn: 61.7 s. The first one's time [uses no patience](bugs/R4-working-time-used-patience.md), and the third began within it |
| 429s for a key that is run exactly at its cap | Not seen again: 288 of 288 were whole, with 8 clients at a cap of 8, calm and through three kills each of routers and gates |
| `connect` aborts after an error event | [Fixed](bugs/X209-abort-hid-error-event.md) |
| A stop sequence as `end_turn`, a last assistant item, an empty last turn, a name in pieces, two tools of one name | Fixed: [one](bugs/R9-stop-sequence-as-end-turn.md), [two](bugs/R9-last-assistant-item-continued.md), [three](bugs/R9-empty-turn-makes-prefill.md), [four](bugs/X406-growing-name-invents-call.md), [five](bugs/R9-second-tool-replaces-first.md) |
| An unstreamed request on one dropped connection | [Fixed](bugs/X1504-unstreamed-call-hangs-on-lost-connection.md) |
| nginx and HAProxy | The tests in `e2e` run both |
| The command line may keep a dead HTTP/2 connection | No bug, by reading: it [speaks HTTP/1.1](bugs/X1205-poll-stays-on-dead-connection.md) |
| Real vLLM and SGLang, the Python SDKs, and coding agents | Not run |

## When an accepted request ends in an error

| Case | Verdict | Test |
|---|---|---|
| Its pool is dead for 20 s | No bug: nothing can answer, and a keyed request can be resumed later | `TestWithNowhereToContinueTheClientGetsAnError` |
| Every engine is full for 10 minutes | No bug: it may be a request that can never fit, and it can be resumed too | `TestAMovedAnswerThatEveryEngineTurnsDownEndsAfterTenMinutes`, `TestARecoveryWaitsForAsLongAsTheSiteIsFull` |
| Its engine's output is unusable | No bug: it runs once more, and to pass it on would be a wrong answer | `TestAnAnswerWithoutTheRequiredCallDoesNotLookSound`, `TestWhateverStatusEnginesGiveARequestItRunsAtMostTwiceAndHarmsNobody` |
| It crashes engines | No bug: the limit saves the pool | `TestARequestBringsDownAtMostSixEnginesHoweverTheyDie` |
| It cannot be continued | A bug where a sampled answer must be written afresh: [R1](bugs/R1-sampled-answer-not-repeated.md) | Expected to fail |
