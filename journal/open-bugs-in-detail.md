# The open bugs in detail, just before 0.6.0

[Known issues](../docs/known-issues.md) had a row for each case that a test shows, and had grown to 2,850 words. An operator could not find the few that matter among them.
It now has a row for each effect, under the question that a reader brings. These are the cases as they stood, with their conditions and measured rates. The manual says which are still open.

| Id | Effect | Test |
|---|---|---|
| K4 | If a key's first client is away for so long that a second takes over, both then stream. A further fault can give one of them `answer_failed`. In a split, 1 s can be enough if neither names its tries | `TestEveryClientOfAKeyGetsItsAnswerThroughALongSplit` |
| R1 | A sampled answer ends in `answer_failed` after a failover to an engine that cannot continue it, if a seed does not make it write the same text and no grammar can. None can with tools, or if the model always thinks (X1502). vLLM cannot continue a call whose parser [needs the earlier text](continuing-an-answer.md#when-vllm-writes-an-answer-afresh), as `seed_oss` does | `TestASampledAnswerSurvivesAFailoverToAnEngineThatCannotContinueIt` |
| C2 | A cut of 30 kW with its own baseline, beside an older one, runs at 35 kW, as any small cut does (X1004) | `TestACutBesideAnotherIsNotTooDeep` |
| C5 | Status can announce `holding` in [the meter's delay](../docs/power.md#the-three-figures-of-a-cut) after other load comes on: 2 of the last 1,000 random fault schedules | `TestHoldingIsNotAnnouncedBeforeTheMeterShowsARise` |
| C5 | If a command waits for a leader just after a jump in traffic, its cut at 10 s is a few kW, and status is about 1 kW low: over the 5% allowed | `TestACommandThatWaitsForALeaderKeepsTheBaselineOfItsFirstTry` |
| C5 | `delivered_kw` or `deliverable_kw` is over 10% too low in 68 of the last 1,000 random fault schedules, and by more than the traffic's noise in 20. [Nearly all](three-figures.md#the-proposal-measured) are of a short cut just after a quiet spell. The promise was too high in 3, mostly by a later fault | `TestThePromiseIsRightJustAfterAQuietSpell` |
| C5 | While no report reaches the controllers, status trails by the meter's delay, and gives a short cut lower still, for what it cannot see | `TestStatusKeepsUpWhileNoReportArrives` |
| C5 | With no controller, a cut is up to a quarter too deep if traffic doubles before it. It is [up to 20% short](bugs/C5-no-controller-after-traffic-changes.md) if traffic falls by nine tenths, and more if it falls further or then returns. On the production mix it [ran from 3% short to 4% deep](without-a-leader.md#what-is-left), with up to 3 of 280,000 requests late | `TestWithNoControllerACutIsNotTooDeepAfterTrafficRises`, `TestWithNoControllerACutIsHeldInFullAfterASteepFall` |
| C5 | Status is too low for about 10 s after racks are cut off, and by the whole step if the meter steps up and then dies | `TestStatusIsRightAsRacksAreCutOff`, `TestStatusIsRightAfterAMeterStepsUpAndDies` |
| C5 | On a site of 100 instances, or with answers that last minutes, a short cut's promise is over 10% too low on about one seed in four, and too high on about one in 30 | `TestEveryShippedScenarioKeepsEveryPromise`, with `EBBGATE_SEEDS=6` |
| C6 | 10 s after every key changes, a cut of 90 kW on 500 instances, which is over the offer, takes up to 14 s on about one seed in five. Status says `short` | One seed of `TestEveryShippedScenarioKeepsEveryPromise` |
| C6 | For up to 10 s after a large tenant's answers turn far longer, the offer is too high, by up to three times, and a short cut's promise can be over 10% out. A deep cut that is already held can sag by 15% for about 12 s. For a few seconds after traffic jumps the offer is now and then just too high | `TestTheOfferIsFirmJustAfterATenantsAnswersTurnLonger` |
| C5 | At a site that saves power, a short cut's figures can be too low: by a sixth on 1,000 instances, and a tenth on 3,000. The margin for noise is a large part of so small a cut | `TestASmallSiteThatSavesTellsWhatItCanCut`, `TestASiteThatSavesOffersMostOfWhatItCanCut` |
| X6302 | If long conversations are much of the traffic, a whole offer that is bound by a [receiver's](../docs/fleet.md#leases) `limit_kw` is not firm about two times in five. The cut dips under 90% about one time in four, at worst to 74% | `TestAnOfferThatRestsOnALimitedReceiverAllowsForUncachedContexts` |
| X6303 | A receiver that is near its `limit_kw` can pass it by up to 2.2% in a 10 s mean, if long conversations arrive faster than it can pack its own work | `TestAReadyReceiverKeepsItsLimitAsGuestsArriveAllAtOnce` |
| X4792 | On the production mix, a burst can take even a small part of the offer just under 90% for under a second, so that it is not firm: 2 of 500 commands. Status says `short` | `TestASmallPartOfTheOfferIsFirmThroughABurst` |
| C6 | On a small site, affinity keeps under four fifths of the firm cut on one seed in six. On average it keeps 89% | `TestShippedAffinityKeepsBothReuseAndTheCut` |
| C7 | If a leader's disk turns slow and a leader is paused just as a command comes, status gives no cut for up to 3 s, where 2 are allowed. It still gives the site's power | `TestStatusAnswersThroughASlowDiskAndAPausedLeader` |
| X1004 | With bursty keys, a cut of 120 kW is held at about 155, where 131 are allowed. A cut can also pass its bound by a few percent beside very long prompts, or as machines die | `TestEveryShippedScenarioKeepsEveryPromise` |
| X1004 | A small cut runs far deeper than asked: 15 kW on 500 instances is held at about 23. A hold of hours can be over 5% too deep for a moment | `TestASmallCutIsSteady`, `TestALongHoldIsNeverTooDeep` |
| X4902 | On [groups](../docs/groups.md), a short cut's figures can be out by a few groups' power. Prefill workers pass each burst of prompts on to the meter, and the margin for that makes cuts too deep: at their deepest second by 5% on 1,000 large instances and 17% on 200. On 120 with long prompts, 60 kW is held at 79 | `TestACutIsFirmThroughItsWorkersBursts`, `TestRandomFaultsWithWorkersBreakNoPromise`, `TestEveryShippedScenarioKeepsEveryPromise` |
| X4801 | If every controller is lost in a cut that waiting work delivers, its mean can be under 1% short: 3 seeds of 130 | `TestACutThatWaitingWorkDeliversIsFirmWithNoController` |
| X4802 | A backlog that fills its pool is offered at about half of its power, since its jobs share instances with other work | `TestAFloodOfJobsIsServedAndCanBeCut` |
| G6 | In a list of over 1,000 events, an edit to an old one can take 30 polls to be seen | `TestOldEventsInALongListAreSeenAtOnceWhenCalledAgain` |
| F1 | When a site loses power or all its [peers](../docs/fleet.md), more text may move than the instances in reach can read again in time, which is about 25,000 tokens each. A peer that has a cut, or no power to spare, puts none in reach. Some gaps then pass 3 s. New requests are refused meanwhile, also at the peers that take those answers, and a few of them beside room | `TestASiteThatLosesAllItsPeersTakesBackLongAnswersInTime` |
| F2 | After such a loss, a context of over about 20,000 tokens pauses for over 3 s unless an instance still caches it. So `fleet/faults/receiver-loses-power` fails, and `called-site-cut-off` does on most seeds | `TestLongContextsComeBackToTheCachesThatTheyLeft` |
| F3 | A short cut's promise for 30 s is wrong if a peer or the site's power is lost, or comes back, before then. Status reports the change itself in time | `TestAPromiseHoldsThroughALaterLossOfPeers` |
| F5 | A link between sites that loses too few packets for its pings to show can make some requests late before it is taken out of use | `TestALinkThatLosesFewPacketsMakesNobodyLate` |
| F6 | An uncached prompt of tens of thousands of tokens needs a nearly empty instance. A site with guests on all of those can refuse such a prompt of its own | `TestLongContextsComeBackToTheCachesThatTheyLeft` |
| X6301 | In a surge of guests, a receiver with four large instances sends about 7% of its own flexible requests to the small model | `TestASmallReceiverDowngradesNobodyForASurgeOfGuests` |
| T3 | An overload refuses a few requests beside room: on a small pool, in one run of 4 to 30, or when prompts vary widely in bytes a token | `TestAnOrdinaryOverloadBeginsWithNoRefusalBesideRoom`, `TestAnOverloadRefusesTheLowestPriorityAndTheHeaviestKeysFirst`, `TestASurgeOfPromptsOfVeryUnevenDensityMakesNobodyLate` |
| T3 | If traffic surges just as answers with no `max_tokens` turn longer, even by half, many requests are refused beside room until the first of those end | `TestASurgeOfSomewhatLongerAnswersRefusesNobodyBesideRoom` |
| X4901 | With no prefill workers, [groups](../docs/groups.md) of eight ranks or more, or a pool of few groups, refuse some prompts of over 4,000 tokens at ordinary load. Some of those are beside room, as are 3% of the refusals in an overload of groups of four, or up to 2.5% with workers. A group that picks its own ranks refuses beside room whenever one rank could be full | `TestTheProductionMixOnGroupsOfEightIsOnTime`, `TestAnOverloadOfGroupsMakesNobodyLate`, `TestAnOverloadWithWorkersMakesNobodyLate` |
| B4 | If a busy pool loses all its prefix caches at once, as when a chat template's date changes, up to two requests for each instance are late: most by a fraction of a second, but a long prompt that has to move by up to 15 s. A drill counts such a move as one with no fault. A miss goes unnoticed until it has been read if its request is not streamed, or runs on a group or a prefill worker, and it can then make its neighbours late | `TestABusyPoolThatLosesAllItsCachesMakesNobodyLate` |
| T3 | Coding agents are refused beside room if several start within seconds on a busy pool. So are tens of requests just after [racks with agents are cut off](earlier-figures.md#with-agents) | `TestAgentsThatStartTogetherAreServedByAPoolWithRoom`, `TestAgentsOnRacksThatAreCutOffHaveNobodyRefusedBesideRoom` |
| T3 | A long prompt with `n` over 1 can get a needless 429 until the engine's prefix cache has been seen to hit | `TestTheFirstRequestWithTwoChoicesIsTakenBesideOneAnswer` |
| T2 | With a long prompt and `n` over 1, the first choice can fall behind on an engine with no prefix cache: by 1.5 s for 8 choices of 8,000 tokens | `TestAnEmptyInstanceTakesChoicesOnlyIfTheFirstWillBeOnTime` |
| X3704 | After a high-priority key's batch of mostly long answers, lower keys are refused beside idle places until half of those end | `TestPlacesThatWereKeptForALongBatchComeFreeWhenItStopsAsking` |
| T5 | A high-priority key is refused beside a new key's wave of answers with no `max_tokens`, while their length is unknown. Some of those refusals are beside room | `TestTheHighestPriorityIsServedBesideANewKeysWaveWithNoCap` |
| T5 | In an overload of answers of one length, a high-priority key that asks in spurts, or starts once the pool is full, can have a quarter or more of its requests refused | `TestTheHighestPriorityIsServedBesideAWaveThoughItAsksInSpurts` |
| T6 | Many very long answers with no `max_tokens`, of a kind known for short ones, can overfill their engines. Those that are evicted [move](bugs/LA1-evicted-answers-wait-beside-idle-engines.md), which makes them late | `TestVeryLongAnswersWithNoCapDoNotStall` |
| T6 | After a failure an answer pauses for over 3 s if its context is long, its pool is full, or more failures follow | `TestALongContextGoesOnInTimeAfterAFailure`, `TestAFullPoolOfLongAnswersTakesOverAMachineInTime`, `TestAFullPoolTakesOverTwoMachinesInTime`, `TestAnAnswerGoesOnInTimeThroughFailuresInARow` |
| X2801 | After a failure, an answer that is [written afresh](../docs/engines.md#continuing-an-answer) pauses for as long as it had taken. So it is for gpt-oss on vLLM. On llama.cpp it is only with tools, in text that may come before a call | `TestALongAnswerThatCannotBeContinuedGoesOnAtOnce` |
| T6 | Accepted answers are late if a sudden overload and far longer answers with no `max_tokens` come together: with ten times the length, from four or five times the traffic | `TestAnOverloadOfTenTimesLongerAnswersMakesNobodyLate` |
| T6 | A few requests are late or refused as a partition or a delay of racks begins, under heavy packet loss, or at a lone router with a full network. Rarely, a loss of 5% at one rack makes one just late | `TestNewRequestsAreOnTimeAsAPartitionBegins`, `TestDelayedRacksMakeNobodyLate`, `TestPacketLossAtEveryRouterMakesNobodyLate`, `TestARouterWithAFullNetworkAcceptsOnlyWhatWillBeOnTime` |
| T6 | A network stall of half a second can move long contexts needlessly | `TestABriefStallDoesNotRunLongContextsTwice` |
| T6 | A network that holds packets for seconds, or a starved node's first long stall, is taken for a failure. Answers then move, or fail | `TestPacketsThatAreHeldForSecondsMoveNoAnswer` |
| T6 | A node whose host runs out of CPU makes its accepted requests late | `TestARouterThatIsShortOfCPUAcceptsOnlyWhatWillBeOnTime` |
| T6 | Racks that freeze while they and a router are short of CPU are left only after 15 s | `TestAFrozenRackIsLeftInTimeWhenItAndItsRouterAreShortOfCPU` |
| T6 | Tokens can come more slowly than `latency_allowance` says, though within their targets: at p99 if all traffic is short chats, and now and then for long answers. If [tenants share a key](../docs/planning.md#what-a-reseller-should-send) and are not named, the small pool's p99 can just pass 1.5 times spreading's | `TestShortChatsKeepTheAllowanceForTheSlowestAnswers`, `TestResoldTrafficKeepsTheAllowanceForTheSlowestAnswers` |
| T6 | An image waits 11 s on a frozen engine, unless other answers had stopped before it came. A stalled stream waits up to 11 s if its engine is busy, has no metrics, or has other streams and counts no tokens. With tools it waits up to 10 minutes on an engine with no metrics, or on a busy one that counts no tokens | `TestAnImageLeavesAFrozenEngineInTime`, `TestAStalledStreamLeavesABusyEngineInTime`, `TestAStalledStreamLeavesAWorkingEngineThatCountsNoTokensInTime`, `TestAStalledStreamWithToolsLeavesAnEngineWithNoMetricsInTime` |
| T6 | A stream that stalls just as an image's client leaves waits 11 s | `TestAStalledStreamLeavesInTimeAfterAnImagesClientHasLeft` |
| X6001 | Unstreamed requests can be late on a full engine that is 1.5 times slower than its profile, if it is SGLang with no `realtime_tokens_total` or llama.cpp with no `/slots`. With `/slots` it takes twice the time, and an overload from the start | `TestRequestsThatAreNotStreamedAreOnTimeOnAFullEngineThatCountsNoTokens`, `TestRequestsThatAreNotStreamedAreOnTimeOnAFullLlamaCpp` |
| X4806 | If it is a short prompt's client, and the engine's memory holds far more than its streams explain, the stream waits as long as that much takes to read: about 6 s for a tenth of the memory | `TestAStalledStreamLeavesInTimeAfterAShortPromptsClientHasLeft` |
| X4505 | If a tool parser swallows a moved answer's text, and sends no event while its engine holds all text back, a stop string of about 40 bytes or more makes it pause for over 3 s. After three tries at its last word it waits, with any stop string or none, until the swallowed text ends | `TestASwallowedContinuationWithALongStopStringIsLeftInTime` |
| T6 | An engine with no metrics is taken for hung on long work, which then runs again | `TestLongWorkOnAnEngineWithNoMetricsIsNotRunAgain` |
| T6 | A gate that is short of CPU takes 11 s to leave an engine whose whole process is stopped | `TestAStrainedGateLeavesAnEngineWhoseWholeProcessIsStoppedInTime` |
| X1704 | A slow reader of `logprobs` can delay another key's, at a router that long Responses streams have filled even with theirs compressed. So it can at a gate, if a replay is larger than its key's share | `TestOneKeysSlowReaderNeverStopsAnotherKeysStream` |
| T6 | Behind a balancer, an unstreamed request on a hung router waits for the balancer's timeout | `TestAnUnstreamedRequestLeavesAHungRouterBeforeItsBalancerTimesOut` |

## B4's conditions

If a busy pool loses all its prefix caches at once, up to two requests for each instance are late: most slightly, but a long prompt that has to move by up to 15 s. Very dense text or an unforeseen eviction can move a prompt too. One fleet run had a move with no fault, which was not traced.

A full-size unit of agents with no tier had one in a deep cut, and that one was traced. A turn of about 4,900 tokens was admitted beside 19 running answers. After 0.48 s it had no token, so its gate gave it up as `cache_missed`, and it ran on time elsewhere.
The gate moves such a prompt on purpose, since reading it whole would make the instance's other requests late. The trace does not say whether its prefix had been evicted, or its text was denser than allowed for.
