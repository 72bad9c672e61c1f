# Do the old bugs stay fixed in 0.8.0?

Earlier reports left 262 reproduction scripts: 9 for faults of 0.7.0, 129 for those of 0.6.0, and 124 for older ones. Each starts real nodes or a drill, and judges one promise. They are not part of this repository.
Most had not run since `attempt` and placement were rewritten. The host had 8 cores, and other work kept its load between 10 and 180. Accelerators were simulated.

**No script showed a regression.** But listing which test guards each fault, for which engine, found [a leak](#a-leak-that-no-script-had).

## Results

| Result | First pass, on 4744ae13 | Second pass, on f6468681 |
|---|---|---|
| Passed at once | 242 | 238 |
| Passed with the setting for plain HTTP | 10 | 10 |
| Passed in a roll from 0.7.0, in place of 0.5.0 | 1 | 1 |
| Failed on the busy host, and then passed | 4 | 8 |
| Cannot set up, since a key has one reader | 3 | 3 |
| Shows a known issue that 0.7.0 had | 2 | 2 |

- **Plain HTTP.** Ten scripts lay a site out as the chart does, with no TLS, and 0.8.0 refuses to start there by design. All pass with the changelog's upgrade step, `EBBGATE_ALLOW_PLAIN_HTTP=1` and `allowPlainHTTP: true`. The second pass ran them only so.
- **The old roll.** One script upgrades from 0.5.0, which is no longer supported, and no such build was at hand. It passes from 0.7.0.
- **Two readers.** Three scripts need two clients of one key to stream together. Since 0.6.0 the second waits, so they cannot set up on 0.7.0 either. `TestASecondClientGetsNothingUntilTheAnswerIsWholeEvenIfItMoves` and its neighbours guard their promises.
- **Known issues.** Status after a quiet spell (C5) is wrong on 1 of 3 seeds, and on 2 with 0.7.0. The other is the surge, below.
- **The busy host.** Each of these passed when it was run again, mostly at a lower load, and no script had the host alone. Most had failed in their set-up, or with a 429 from a router that was short of CPU.
  One runs its clock five times as fast, and failed three times before it passed. It fails on 0.7.0 too, and a copy that prints its refusals got only that 429. One that refused 13 of 21 jobs beside an idle peer, at a load of 119, gave no reason. It passed its four other runs.
  A part pass between the two was stopped when the load reached 180. Seven of its 42 scripts had failed, and all seven passed in the second pass.

## Two results that looked like regressions

**A surge of long prompts.** On 300 instances in virtual time, 5 of 31,165 refusals were needless, and none with 0.7.0. One trace could not tell a change from chance, so 24 were cut to 45 s and played on each build.

| Build | Traces with a needless refusal | Needless refusals | All refusals | Late |
|---|---|---|---|---|
| 0.7.0 | 10 | 58 | 93,462 | 0 |
| 4744ae13 | 15 | 67 | 94,811 | 0 |
| The same, with no allowance for dense text | 5 | 9 | 106,402 | 0 |

So 0.7.0 had the bug (T3), and these runs cannot tell the two rates apart. I first suspected the new search, which passes over instances that have reported no room. But in the trace that I followed, routers asked the half-empty instances again and again, and their gates declined.
One had just taken a prompt of 7,516 tokens, for which it allowed 12,890. Dropping that allowance removes most needless refusals, but refuses 12% more in all, so it stays.

**A router's memory.** Two floods over HTTP/2 pass, but with a higher peak. The limit was 512 MiB.

| Peak, MiB | 0.7.0 (4 runs) | 4744ae13 (4 runs) | The same, with `mostBusyShare` at 0 (2 runs) |
|---|---|---|---|
| 400 connections with no key | 142 to 146 | 248 to 287 | 152 to 156 |
| 400 connections with unread replies | 200 to 208 | 342 to 346 | 203 to 205 |

The difference is garbage, which a busy node has collected less often since 0fc650de.

## What a pass does not show

Two scripts pass because the site offers nothing, and one because a router accepts nothing near its certificate's end. They do the same on 0.7.0. The scripts for SGLang's ninth adapter and long prompt pass with a 429.
A script can also pass with figures that have got worse, as the floods did. So 41 that printed a refusal, an error or a measure were compared with 0.7.0. Only the floods differed beyond the host's noise.

## Which test guards each fault of 0.7.0

Each fix with a ✓ was taken out again, and its first test then failed. "Real" is vLLM 0.10.2 on CPUs, or llama.cpp with a toy model. SGLang has met only mocks. A fault with no engine is in code that all three share.

| Fault | Tests | Engines |
|---|---|---|
| PB1, cached inputs of embeddings ✓ | `TestNoSenderHitsAnothersCachedPrompt`, `TestSendersShareNoCachedInputsOfEmbeddings`, and for llama.cpp the two below | Real vLLM and llama.cpp; SGLang |
| PB2, an offload tier ✓ | `TestAStoreThatEnginesShareKeepsSendersApart`, `TestMarksKeepKeysApartInAStoreThatIgnoresSalts`, `TestNoSenderHitsAnothersCachedPrompt` | Real vLLM; SGLang. For llama.cpp, see DF3 |
| PB3, the exporter's names ✓ | `TestThePresentExportersNamesAreRead`, `TestAnExporterThatCannotBeReadShowsInStatusUntilItCan` | |
| PB4, `prompt_cache_key` ✓ | `TestACacheKeyNamesASharedPrefixAndNotAConversation` | |
| PB5, a stop string beside reasoning ✓ | `TestAMovedAnswerWithReasoningAndAStopStringIsTheSameInAnyChunks` | A model of vLLM's parser. No test has this case on the others |
| PB6, a deferred prompt ✓ | `TestAPromptThatItsEngineDefersLeavesWhileLaterOnesAreServed` | Models of all three engines' gauges. SGLang's are new |
| PB7, places for adapters ✓ | `TestSGLangGetsNoRequestThatWouldWaitForAnAdaptersPlace`, `TestAnEngineWhosePlacesForAdaptersAreFullGetsNoRequestForAnother` | Mocks of SGLang and vLLM. llama.cpp serves no adapter by name |
| PB8, a long prompt ✓ | `TestALongPromptStopsNoAnswerOnSGLang` | SGLang alone has the fault |
| PB9, a long page of metrics ✓ | `TestAPageOfAnySizeIsRead` | vLLM's page, through the reader that all three share |
| PB10, the Rust frontend ✓ | `TestTheRustFrontendIsVLLM` | A mock of vLLM |
| DF1, a second ceiling ✓ | `TestReleasingASecondCeilingLeavesTheSiteUnderTheFirst` | |
| DF2, two sets of weights ✓ | `TestAnAnswerMovesOnlyBetweenEnginesThatComputeAlike`, `TestLlamaCppsWeightsAreToldApartUnderOnePath` | Mocks of vLLM and SGLang; real llama.cpp |
| DF3, plain HTTP ✓ | `TestEveryVerbThatTakesKeysRefusesToListenInTheClear`, which is new: no test saw that the four verbs call the check | |
| DF3, llama.cpp's host cache | `TestLlamaCppMatchesNoPromptAgainstAnothersInHostMemory` | Real llama.cpp |
| DF4, `needed_instances` ✓ | `TestSlowEnginesRaiseTheNeedOnlyInProportion` | |
| DF5, a removed model | `TestHealth` ✓, `TestAModelIsRemovedInOneEditWhileItsGatesServeAnother`, `TestOfferLeavesOutTheRowsOfRetiredModels` | |
| DF6, three false outputs | `TestRequestsThatWereNotCountedAreNotGivenAsNone` ✓, `TestACommandedCeilingThatIsShortIsAWarning` ✓, `TestBehindTraefik` | |
| DF7, panics and disks | `TestAPanicFailsOnlyItsAnswerAndForGood` ✓, `TestEachRunOfFailuresToRecordAStartIsLoggedOnce` ✓, `TestEvidenceWaitsInMemoryWhileTheDiskIsFull` | |
| DF8, the dashboard | `TestTheDashboardWarnsThatAStoppedSiteMayRunAPostponedCall` and its neighbours, `TestTheDashboardAndStatusNameEveryFeedThatBinds` | |

## A leak that no script had

That list had no test of PB1 on llama.cpp, and the real engine leaked there: a second key's input was read from the first key's cache. [The entry on salts](trying-the-salts.md#what-to-do-with-a-cache-that-leaks) has the mend and its cost.
`TestSendersShareNoCachedInputsOfEmbeddingsOnLlamaCpp` failed without it, and `TestLlamaCppEmbedsForASecondSenderOnlyIfItShowsNoCache` covers one slot, many, and a small batch.
