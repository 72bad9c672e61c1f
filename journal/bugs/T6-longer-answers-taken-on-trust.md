# T6 (partly fixed): answers that turned ten times longer were admitted long after they had failed to end

**Found by** the project's own drills. The engines are simulated.

**How it showed.** Four large instances got six times the traffic, with answers of 5,000 tokens in place of 500. Each took 150 where 80 fit, and 286 paused for up to 2 minutes. Twice the traffic was enough to make 140 late.

**Cause.** Answers that no later one vouches for must fit at ten times their usual length. A half-empty instance waives that for a last resort, unless it has a sign of a change.
The only sign was answers of twice the usual length, which takes half a minute. The leader saw the change sooner, but then learned the kind anew from its earlier answers as they ended.

**Fix** (`core/admit/memory.go`). It is also a sign if four more than usual should have ended by now, of those that began after the last to end. That number grows with the logarithm of the pool, to 10 on 1,000 instances.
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

## What is left

At six times the traffic an instance has its 80th answer after 9 s, when about two ordinary ones would have ended. One ordinary overload in seven looks the same there, with the instance at a third of its places.
So on time, and no needless refusal, cannot both hold by a gate's own evidence. The leader has more in a large pool, but takes 12 s, since the earlier answers still end as expected. We did not change that.
`TestAnOverloadOfTenTimesLongerAnswersMakesNobodyLate` marks it. `max_tokens` removes the doubt.
