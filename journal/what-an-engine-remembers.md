# Letting the engine say whether a fetch may be lost

A stalled transfer that has lost its call can write one key's prompt into another's answer ([LK1](bugs/LK1-aborted-fetch-writes-into-other-answers.md)).
A gate with no record of such a fetch used to clear its decoder by [fetching from every worker](transfers-that-outlive-their-calls.md#with-no-record). That needs a list of every worker that the engine has ever had.
Several fixes made the site remember more of them, and six ways to forget one were still open. No such list can be complete, since a ledger can be lost.

## The rule

An engine serves only if its own counters rule out an unrecorded fetch, or it has no connector. Otherwise it stays out until it restarts. No plan or roster has a say.

With only the count of unread tokens, that rule would be too dear. A gate that is killed while its decoder reads a prompt leaves that count unexplained, and so does any client that ever left early on a site with no workers.
What is needed is a sign that some other gate may have fetched.

| Option | Drawback |
|---|---|
| None: restart the engine whenever the count is unexplained | Most kills of a busy gate would cost a restart |
| A lease in the directory, and a gate without one waits 30 s before it fetches | It rests on a clock, fails after 30 s of downtime, and gates of 0.7.0 do not wait |
| The gate sends `PUT /v1/models`, and reads vLLM's count of HTTP requests as a flag | The library that counts them is not in the build that the tests run, and gates of 0.7.0 never set the flag |
| Fixed ids for fetches, so that a new gate can ask about all of them | A worker must never see one id twice |
| **vLLM's count of finished prompts of at most 5 tokens** | Clients' tiny completions and releases raise it too, which can only keep an engine out |

These were compared by reading, and only the last was built. I had designed the third in full before I found that it could not be tested.

Every gate already tests its engine's connector before its first fetch, with a prompt of two or three tokens. No chat prompt is that short. So a count of 0 shows that no gate has fetched, and a count that equals the directory's shows that no other gate has.
That holds for gates of 0.7.0 too, unless one fetched after its test had failed. A gate now fetches only after its test has ended.

## What it costs

| Case | Before | Now |
|---|---|---|
| A site that never had workers | Served, with a plan or a router's word | Serves, with no other node |
| A gate is killed, and its directory lasts | Out for 3 s, or while any worker was down | Serves at once, unless it has a recorded fetch to wait out |
| Every router and gate restarts with no controller | Out until a controller returned | Serves |
| A new directory, on a decoder that has fetched and has ever aborted a prompt | Out for 3 s | **Out until the engine restarts** |
| A kill in a prompt, on a vLLM with several API servers, or the first start after a killed gate of 0.7.0 | Out for 3 s | **Out until the engine restarts** |
| An engine with a connector and no metrics | Fetched | Never fetches. **Out until it restarts** if it started before its gate, and the config has workers |
| No workers, but a connector, a tiny completion from a client, an aborted prompt and no mark | Served | **Out until the engine restarts** |

My first version kept every engine with a connector and no metrics out, and the relay's benchmark, which has no workers, never came up. Such an engine now never fetches, so only a gate of 0.7.0 can have left it a transfer, and the config decides whether one may have.
The table's last row cannot be told from a site whose config and ledger have both lost their workers, and a leak ranks above a refusal.

The mark is now written from the ordinary scrape, so a decoder has one scrape a second less. The rule covers workers too, since one may have been a decoder.

The router's fence, the plan's pools with workers, the roster's departed workers and the dates in the directory are gone. The ledger still replays the lists that 0.7.0 wrote, and nothing reads the result.
While a site is upgraded, a gate of 0.7.0 that restarts with no record stays out, since a new router does not clear it.

## Checks

`TestADecoderWithNoRecordStaysOutWhateverTheSiteKnowsOfItsWorkers` has the four cases that were expected to fail, and `TestANewGateServesOnlyIfItsEngineRulesOutAnUnrecordedFetch` each clause of the rule.
On real vLLM with the stand-in for NIXL, `TestADecoderServesOnAfterItsGateIsKilledInAPrompt` shows the count at work, and `TestAGateThatReturnsToAnOldDirectoryKeepsItsDecoderOutUntilThatRestarts` the doubt.

Two gates that run beside each other on one engine are still not covered: each takes the other's counts into its own mark.
