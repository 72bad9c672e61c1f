# T6 (partly fixed): answers that turned ten times longer were admitted long after they had failed to end

**Found by** the project's own drills. The engines are simulated.

**How it showed.** Four large instances got six times the traffic, with answers of 5,000 tokens in place of 500. Each took 150 where 80 fit, and 286 paused for up to 2 minutes. Twice the traffic was enough to make 140 late.

**Cause.** Answers that no later one vouches for must fit at ten times their usual length. A half-empty instance waives that for a last resort, unless it has a sign of a change.
The only sign was answers of twice the usual length, which takes half a minute. The leader saw the change sooner, but then learned the kind anew from its earlier answers as they ended.

**Fix** (`core/admit/overdue.go`). It is also a sign if four more than usual should have ended by now, of those that began after the last to end. That number grows with the logarithm of the pool, to 10 on 1,000 instances.
An answer stays overdue whatever is later learned of its kind, and all are overdue once the leader finds a change.

Late answers in a run, over five seeds. The last column is for an ordinary overload, of ten times the traffic with the usual lengths.

| Overdue answers that are a sign | Twice the traffic | 3 times | 4.5 times | 6 times | Runs of 20 with a needless refusal |
|---|---|---|---|---|---|
| No number, as before | 140 | 275 | 285 | 288 | 0 |
| 7 | 0 | 26 | 131 | 221 | 0 |
| 5 | | 13 | 93 | 173 | 0 |
| **4** | 0 | 7 | 71 | 138 | 2 |
| 3 | | 3 | 45 | 115 | 2 |
| None: the guard is never waived | 0 | 0 | 0 | 0 | 20 |

On 40 instances at three times the traffic, 2,789 were late, and now none is. Waiving the guard only under 55 or 60% of an instance's prompt load left 64 to 82 late at six times, with needless refusals in 15 to 20 runs.
Two first versions refused needlessly. One counted a kind's answers as overdue whenever it changed tiers. The other took four on any pool, and one unlucky instance in 1,000 gave 104 such refusals.

**Tests.** `TestTenTimesLongerAnswersAreRefusedOnceTheyFailToEnd` (`lab/virtual`) and `TestAnswersThatFailToEndAreASignOfLongerOnes` (`core/admit`).
Two older tests of that package filled an instance with answers of which a fifth should have ended, and called that no evidence. Their answers are now younger.
Each also still fills an instance with answers of 100 tokens: of a kind that never ends so soon, and of the same kind with a fifth ending. Both pass. The first form cannot, since it is the sign itself.

**Cost.** As an ordinary overload begins, about one run in 10 on four instances refuses a few requests beside room. `TestAnOrdinaryOverloadBeginsWithNoRefusalBesideRoom` marks that.

## The instances' evidence, taken together

Each gate judged alone, and needed five overdue answers of its own. On 20 instances that was a hundred in the pool.

A gate now gives its count with each refusal, and the request's search passes on the sum of the others' (`core/attempt/overdue.go`). Four standard deviations over the usual are a sign, as they are for one instance.
A last resort has asked many instances by then, so this needs no further message. These are late answers in a run, on seeds that were not used to choose the rule:

| Instances | Traffic | Seeds | Before | After |
|---|---|---|---|---|
| 4 | 4.5 times | 5 | 29 | 0 |
| 4 | 6 times | 5 | 104 | 34 |
| 20 | 4.5 times | 3 | 152 | 0 |
| 20 | 6 times | 3 | 865 | 259 |

On seeds 1 to 3, four instances still have 8 late at 4.5 times and 88 at 6 times, where they had 62 and 140.
Of 150 ordinary overloads the same 5 have needless refusals, 38 in all where they had 34. In 33 more, on 32 or 40 instances with answers of nearly or exactly one length, they did not change.

| Tried | Result |
|---|---|
| The guesses for unknown kinds are summed too | No fewer late. A surge makes a young kind unknown for some seconds, and 3 ordinary overloads of 40 instances had 143 needless refusals, where they had none |
| Only answers that are surely overdue are summed | 566 late on 20 instances at 6 times, against 250 |
| Peers with few overdue answers overrule an instance's own sign | Needless refusals in 2 or 3 runs of 150, not 5, but about 4% more late |
| No waiver over 70% of the prompt load | 12% fewer late, and needless refusals in 6 runs of 9 on 20 instances |

**Tests.** Two more cases of `TestTenTimesLongerAnswersAreRefusedOnceTheyFailToEnd`, `TestAnswersThatFailToEndOnSeveralInstancesAreASignSooner` and `TestAGuessAtAStrangersEndIsNotPassedOn` (`core/admit`),
and `TestASearchTellsEachGateOfTheOthersOverdueAnswers` (`core/attempt`).

**Cost.** Proposals and refusals have one more field each. And answers that have turned only a little longer fail to end just as tenfold ones do at first, so a surge of them is refused sooner, and more of it beside room.
A refusal can be retried, and an evicted answer waits for minutes, so we accept that. Nobody was late in these runs, before or after:

| Instances | Traffic | Answers | Requests | Refused | After | Of those, needlessly | After |
|---|---|---|---|---|---|---|---|
| 4 | 3 times | 2 times | 1,164 | 0 | 30 | 0 | 30 |
| 4 | 6 times | 2 times | 1,913 | 114 | 147 | 48 | 130 |
| 20 | 6 times | 1.4 times | 9,484 | 278 | 278 | 0 | 194 |
| 20 | 6 times | 2 times | 9,484 | 653 | 691 | 653 | 691 |
| 20 | 6 times | 4 times | 9,484 | 784 | 1,055 | 408 | 1,037 |

The surge of `TestASurgeOfPromptsOfVeryUnevenDensityMakesNobodyLate`, whose answers are also longer, has 5 needless refusals where it had 2.
Needing 2.5 times the usual count as well cut the third row's 194 to 20, but left 524 late in place of 259. `TestASurgeOfSomewhatLongerAnswersRefusesNobodyBesideRoom` marks these refusals.

## What is left

At six times the traffic an instance has its 80th answer after 8 or 9 s, at a third of its places. By the kind's curve, about one of its answers should then have ended, and the pool's sum becomes a sign a second or two later.
To refuse sooner would refuse beside room in every ordinary overload. The leader takes 12 s, since the earlier answers still end as expected.
`TestAnOverloadOfTenTimesLongerAnswersMakesNobodyLate` marks it. `max_tokens` removes the doubt.
